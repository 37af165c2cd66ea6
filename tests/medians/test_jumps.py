"""A mesh's medians when the dates of its rounds jump, forward or back."""

import random
from datetime import UTC, datetime, timedelta
from itertools import pairwise

import numpy as np
import pytest
from msgspec import msgpack

from harness.known import known_issue, symptom
from harness.medians import FOUR_HOURS_S, Truth, rows_in, standing, write_dated
from harness.scenes import power
from harness.sites import edit_site, random_site
from oddspan.sim.local import play
from oddspan.sim.medians import HostMedians, KeptMedians
from oddspan.site.load import load_site

START = datetime(2027, 3, 1, tzinfo=UTC)
SENSORS, INTERVAL_S = 4, 1200
BLOCK_ROUNDS = FOUR_HOURS_S // INTERVAL_S


class DatedTruth(Truth):
    def __init__(self, values, times_s):
        super().__init__(values, values * np.nan, times_s)
        self.times_s = times_s

    def follows(self, a, b):
        return (b - a, self.times_s[b] - self.times_s[a]) == (1, INTERVAL_S)


def played(folder, zones, rounds, off=None):
    """`zones` gives hours east of UTC by their first round. Sensor 0 is `off` between two rounds."""
    times = [START + timedelta(seconds=INTERVAL_S * number) for number in range(rounds)]
    values = np.arange(rounds)[:, None] * 10.0 + np.arange(SENSORS)
    random_site(folder, "star", SENSORS, rounds=1, round_seconds=120, loss=0)
    write_dated(folder / "readings.csv", values, [each.replace(tzinfo=None) for each in times])
    toml, east, times_s = folder / "site.toml", 0, []
    toml.write_text(toml.read_text() + '\n[readings]\ntime_zone = "UTC"\n')
    for number, time in enumerate(times):
        if number in zones:
            east = zones[number]
            edit_site(folder, folder / "revisions" / str(number), toml={'"UTC"': f'"Etc/GMT{-east:+}"'})
        times_s.append(time.timestamp() - 3600 * east)
    site = load_site(folder)
    events = [*power(site, [0], off[0], 60, "off"), *power(site, [0], off[1], 60, "on")] if off else []
    return standing(rows_in(play(site, events=events).medians)), DatedTruth(values, times_s)


def faults(kept, truth):
    """A block has the median of all its readings, or of a whole pass. Only a jump excuses a gap."""
    found = []
    for block, rounds in truth.rounds.items():
        jumps = [place for place, pair in enumerate(pairwise(rounds), 1) if not truth.follows(*pair)]
        first = rounds[: min(jumps, default=None)]
        for sensor in range(SENSORS):
            allowed = [truth.medians(sensor, block, 1)[0]]
            if len(first) >= BLOCK_ROUNDS:
                allowed.append(np.median(truth.values[first, sensor]))
            if len(rounds) != BLOCK_ROUNDS or jumps:
                allowed.append(None)
            if (row := kept.get((sensor, block))) is None or row.value not in allowed:
                found.append((block, rounds, row))
    return found


def test_a_wrong_zone_that_is_undone_erases_no_finished_median(tmp_path):
    kept, truth = played(tmp_path, {26: 10, 28: 0}, 50)
    assert faults(kept, truth) == []
    assert [kept[0, block].value for block in sorted(truth.rounds)[1:3]] == [55, 175]


@pytest.mark.parametrize("zones", [{3: -5, 5: 0}, {3: -12, 16: 4}, {7: -1, 9: 0}])
def test_a_block_that_a_jump_has_cut_is_a_gap_once_a_round_falls_in_it_again(tmp_path, zones):
    kept, truth = played(tmp_path, zones, 70)
    assert faults(kept, truth) == []
    assert kept[0, int(START.timestamp()) // FOUR_HOURS_S].gap.name == "REVISED"


def test_a_sensor_that_is_off_as_the_dates_go_back_loses_no_finished_median(tmp_path):
    kept, _ = played(tmp_path, {26: 12, 38: 0}, 60, off=(24, 26))
    assert kept[0, int(START.timestamp()) // FOUR_HOURS_S + 1].value == 175


@known_issue("a sensor cannot tell that it has missed no round of the block to which the dates go back")
def test_the_block_to_which_the_dates_go_back_has_its_median_if_it_is_new(tmp_path):
    kept, truth = played(tmp_path, {12: 12}, 30)
    first = min(truth.rounds)
    assert truth.rounds[first] == [*range(12, 24)]
    with symptom():
        assert kept[0, first].value == 175


def drawn_zones(seed):
    rng = random.Random(seed)
    return {
        each: rng.choice([0, rng.randint(-12, 12)]) for each in rng.sample(range(1, 99), rng.randint(1, 4))
    }


@pytest.mark.parametrize("seed", range(4))
def test_no_jumps_leave_the_median_of_a_part_or_a_block_without_a_row(tmp_path, seed):
    assert faults(*played(tmp_path, drawn_zones(seed), 100)) == []


def test_a_host_remembers_the_cut_blocks_through_its_checkpoint():
    host = HostMedians()
    host.last_ms, host.cut = 5, {100: 7}
    (restarted := HostMedians()).restore(msgpack.decode(msgpack.encode(host.kept(())), type=KeptMedians))
    assert (restarted.last_ms, restarted.cut) == (5, {100: 7})
