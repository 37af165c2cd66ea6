"""A sensor that leaps out of one of several crowds is asked where it was, over a real mesh."""

import numpy as np
import pytest

from harness.scenes import event, played
from harness.sites import random_site
from oddspan.alarms.rules import Tracker
from oddspan.detect.query import Lane, Query
from oddspan.detect.summary import decode_summary
from oddspan.detect.watch import EARLIER
from oddspan.gateway import Port
from oddspan.log.decision import Decision
from oddspan.mesh.wire import Ask
from oddspan.station.recall import BURST, REST_ROUNDS
from tests.examples import test_wired

cluster = test_wired.cluster

CHANNELS = {"strain": {"k": 5, "threshold": 200}}
HANGER, DECK, MENDED, SNAPPED = 6000, 1500, 100, 200


def crowds(sensors, rounds, deck=DECK):
    dice = np.random.default_rng(0)
    levels = np.where(np.arange(sensors) % 2, deck, HANGER) + dice.uniform(-400, 400, sensors)
    return np.rint(levels + dice.normal(0, 5, (rounds, sensors)))


def decisions_of(folder, rows, protocol="detector"):
    site = random_site(folder, sensors=rows.shape[1], readings=rows, channels=CHANNELS)
    return site, [Decision.decode(each.encode()) for each in played(site, protocol=protocol).decisions]


@pytest.mark.parametrize("protocol", ["detector", "planned"])
@pytest.mark.parametrize("sensors", [300, 1200])
def test_of_two_hangers_that_fall_to_beside_the_deck_the_mended_one_clears(tmp_path, sensors, protocol):
    rows = crowds(sensors, 30)
    rows[:, [MENDED, SNAPPED]] = HANGER
    rows[8:15, [MENDED, SNAPPED]], rows[15:, SNAPPED] = [2500, 3000], DECK
    (site, decisions), tracker = decisions_of(tmp_path, rows, protocol), Tracker()
    cleared = [alarm.sensor for each in decisions for alarm in tracker.take(each, site).cleared]
    assert (cleared, {s: each.hiding for s, each in tracker.outliers.remarks.items()}) == (
        [MENDED],
        {SNAPPED: "moved"},
    )


def test_a_last_pass_for_earlier_values_that_loses_readings_costs_the_verdict_none(tmp_path):
    rows = crowds(300, 10)
    rows[:, MENDED], rows[8:, MENDED] = HANGER, 2500
    site = random_site(tmp_path, sensors=300, readings=rows, channels=CHANNELS, loss=0.25)
    deaths = (event(site, 8, 12, "sensor_off", sensor) for sensor in range(200, 300))
    decision = played(site, *deaths, protocol="planned").decisions[8]
    assert (decision.status, decision.covered) == ("complete", 300)


def test_nobody_is_asked_in_a_channel_of_one_narrow_crowd(tmp_path):
    rows = crowds(600, 12, deck=HANGER)
    rows[:, MENDED], rows[8:, MENDED] = HANGER, 2500
    assert not any(each.earlier for each in decisions_of(tmp_path, rows)[1])


def test_a_channel_whose_outliers_come_and_go_is_soon_asked_no_more(tmp_path):
    rows = crowds(600, 4 * REST_ROUNDS)
    for number in range(4, len(rows)):
        rows[:, 2 * number], rows[number, 2 * number] = HANGER, 4000
    asked = [each.round for each in decisions_of(tmp_path, rows)[1] if each.earlier]
    assert 0 < len(asked) <= BURST and max(asked) < 2 * REST_ROUNDS


def test_a_wired_gateway_tells_what_a_sensor_read_in_the_round_before_and_in_no_other(cluster):
    port = Port(cluster)
    query = Query((Lane(watch=((port.sensors["H1"] + EARLIER, 0),)),))

    def recalled(round, value):
        answer = port.answer(round, {"H1": value}, Ask(round, 1, [query.encode()]))
        return [*decode_summary(query, answer.summaries[0])[0].watched.values()]

    step = port.site.channels[0].resolution
    assert [recalled(1, 600), recalled(2, 400), recalled(4, 300)] == [[], [round(600 / step)], []]
