"""How many deliveries the checker lets come again."""

from types import SimpleNamespace

import pytest

from harness.promises.webhook import MOST_REPEATS, _repeats

CUT_OFF = "station a cannot save rounds"


def delivery(sequence, change, number, reason=CUT_OFF):
    return {
        "accepted": True,
        "t": 0,
        "body": {
            "sequence": sequence,
            "changes": [{"change": change, "round": number, "alarm": "a", "reason": reason}],
        },
    }


@pytest.mark.parametrize(
    ("notice", "number", "breaches"), [("not_saving", 4, 0), ("not_saving", 5, 1), ("saving_again", 4, 1)]
)
def test_only_a_backlog_from_before_a_standstill_may_all_come_again(notice, number, breaches):
    backlog = [delivery(1 + n, "acknowledged", number) for n in range(MOST_REPEATS + 1)]
    history = SimpleNamespace(first_s={}, events={"delivery": [delivery(0, notice, 5), *backlog, *backlog]})
    assert len(list(_repeats(history))) == breaches


@pytest.mark.parametrize(("reason", "copies"), [("there are no rounds to save", 2), (CUT_OFF, 3)])
def test_each_station_that_cannot_save_excuses_one_copy(reason, copies):
    backlog = [delivery(1 + n, "acknowledged", 4) for n in range(MOST_REPEATS + 1)]
    deliveries = [delivery(0, "not_saving", 5, reason), *backlog * copies]
    assert len(list(_repeats(SimpleNamespace(first_s={}, events={"delivery": deliveries})))) == 1


@pytest.mark.parametrize(
    ("notice", "saved_s", "breaches"),
    [("not_saving", -1, 0), ("not_saving", 1, 1), ("unsaved_raised", -1, 1)],
)
def test_a_station_that_cannot_save_may_repeat_only_what_was_accepted_after_its_log_ends(
    notice, saved_s, breaches
):
    backlog = [delivery(1 + n, "acknowledged", 1) for n in range(2 * MOST_REPEATS + 1)]
    events = {"delivery": [*backlog, delivery(0, notice, 5), *backlog]}
    assert len(list(_repeats(SimpleNamespace(first_s={3: saved_s}, events=events)))) == breaches
