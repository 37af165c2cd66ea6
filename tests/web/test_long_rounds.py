"""A round can have months of late readings. No step of the work on its values grows with them."""

import numpy as np
import pytest
from msgspec import structs

from harness.known import known_issue, symptom
from harness.overloads import limited_site, save_readings, time_ms
from harness.web.fake import decide_exactly, served
from harness.web.helpers import answered, eventually
from oddspan import client
from oddspan.api import columns, readings
from oddspan.api.times import iso
from oddspan.history.histories import VALUE_BLOCK
from oddspan.log.values import Value, encode_values
from oddspan.results import Results
from oddspan.web import sensor_values, turns

PAST, MOST_IN_A_TURN = 200, 20


@pytest.fixture
def decoded(monkeypatch):
    """How many verdicts' values each turn has decoded."""
    counts, decode = [0], readings.value_table

    def counted(verdict):
        counts[-1] += 1
        return decode(verdict)

    async def in_turn(work, *arguments):
        return await turns.in_turn(lambda: counts.append(0) or work(*arguments))

    monkeypatch.setattr(readings, "value_table", counted)
    for module in "sensor_values", "rendered":
        monkeypatch.setattr(f"oddspan.web.{module}.in_turn", in_turn)
    return counts


@pytest.fixture
def cluster(tmp_path, monkeypatch, decoded):
    monkeypatch.setattr(sensor_values, "TURN_BYTES", 500)
    monkeypatch.setattr(sensor_values, "LONG_VALUES", 30)
    monkeypatch.setattr(columns, "PART_BYTES", 500)
    with served(limited_site(tmp_path, 8), tmp_path) as cluster:
        save_readings(cluster, np.zeros((2, 8)))
        for tick in range(1, PAST + 1):
            save_past(cluster, tick, -tick)
        yield cluster


def save_past(cluster, tick, round):
    values = encode_values(Value(sensor, int(round), None) for sensor in range(8))
    verdict = decide_exactly(cluster.site, tick, np.full(8, int(round)))
    cluster.save_late(structs.replace(verdict, clock=7, time_ms=int(time_ms(round)), values=values))


def times(rounds):
    return [iso(time_ms(each)) for each in rounds]


def test_a_page_has_the_whole_of_a_long_past_which_is_worked_out_in_short_turns(cluster, decoded):
    url = f"{cluster.urls[0]}/api/values"
    assert [each["time"] for each in answered(url)] == times(range(-PAST, 1))
    assert [each["time"] for each in answered(url, after=0)] == times([1])
    assert 0 < max(decoded) <= MOST_IN_A_TURN


def test_a_sensors_page_has_the_whole_of_a_long_past_and_nothing_of_the_next_round(cluster, decoded):
    save_past(cluster, PAST + 1, 0.75)
    page = answered(f"{cluster.urls[0]}/api/sensor/values", name="S5", limit=10)
    assert [each["time"] for each in page if each["time"] < times([0])[0]] == times(range(-PAST, 0))
    assert {each["round"] for each in page} == {0}
    assert 0 < max(decoded) <= MOST_IN_A_TURN


def test_the_values_of_a_period_cost_only_its_own_verdicts(cluster, decoded):
    results = Results(cluster.urls[0])
    found = results.round_values(results.select(start=times([-3])[0], end=times([0])[0]))
    assert [each.time for each in found] == times(range(-3, 1))
    assert sum(decoded) == 4


def test_a_long_past_is_filed_in_short_turns_and_a_further_verdict_files_only_its_part_again(
    cluster, decoded
):
    def own():
        return [each["value"] for each in answered(f"{cluster.urls[0]}/api/sensor/values", name="S5")]

    save_readings(cluster, np.zeros((VALUE_BLOCK, 8)))
    eventually(lambda: sum(decoded) >= PAST + VALUE_BLOCK)
    before, filed = own(), sum(decoded)
    save_past(cluster, PAST + 1, VALUE_BLOCK - 1.25)
    assert len(own()) == len(before) + 1
    assert sum(decoded) - filed <= 3 * MOST_IN_A_TURN
    assert max(decoded) <= MOST_IN_A_TURN


@known_issue("a page ends only with a round, and the client reads and decodes it at once")
def test_the_client_holds_no_more_than_a_page_s_worth_of_a_long_past(cluster, monkeypatch):
    held, fetch = [0], client.StationSource._page

    def counted(*arguments, **query):
        page = fetch(*arguments, **query)
        held.append(len(page) if isinstance(page, list) else 1)
        return page

    monkeypatch.setattr(client, "_PAGE", MOST_IN_A_TURN)
    monkeypatch.setattr(client.StationSource, "_page", counted)
    assert [each.time for each in Results(cluster.urls[0]).round_values()] == times(range(-PAST, 2))
    with symptom():
        assert max(held) <= MOST_IN_A_TURN
