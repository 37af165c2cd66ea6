import pytest

from oddspan.mesh.states import TRANSITIONS, Outcome, SensorState, SensorStateMachine


def after(state, *outcomes):
    standing = SensorStateMachine(state)
    for outcome in outcomes:
        standing.note(outcome)
    return standing.state


def test_one_missed_round_at_a_time_leaves_a_sensor_attached():
    assert after(SensorState.ATTACHED, *[Outcome.MISSED, Outcome.REACHED] * 5) is SensorState.ATTACHED


def test_a_sensor_that_nobody_answers_lets_its_children_go_and_then_gives_up():
    assert after(SensorState.ATTACHED, *[Outcome.MISSED] * 2) is SensorState.DETACHED
    assert after(SensorState.ATTACHED, *[Outcome.MISSED] * 7) is SensorState.DETACHED
    assert after(SensorState.ATTACHED, *[Outcome.MISSED] * 8) is SensorState.LOST


def test_a_dead_end_stops_taking_cargo():
    assert after(SensorState.ATTACHED, *[Outcome.STUCK] * 4) is SensorState.BLOCKED


def test_only_a_beacon_gives_a_blind_sensor_the_clock():
    assert [outcome for state, outcome in TRANSITIONS if state is SensorState.BLIND] == [Outcome.BEACON]


@pytest.mark.parametrize("state", SensorState)
def test_good_rounds_lead_from_every_state_to_attached(state):
    assert after(state, Outcome.BEACON, *[Outcome.REACHED] * 6) is SensorState.ATTACHED
