"""Where a readings file joins the log, over seeded lives of a site. Each round is judged centrally."""

import random
from datetime import UTC, datetime, timedelta, timezone
from types import SimpleNamespace
from unittest.mock import patch
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from harness.known import known_issue
from harness.sites import random_site
from oddspan.errors import UserError
from oddspan.log.decision import ChannelVerdict, Decision, Outlier
from oddspan.sim.host.placing import Comparison, Join, outliers
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.site.specimen import Specimen
from oddspan.station.placement import Played

DAY = datetime(2026, 3, 1, tzinfo=UTC)
SENSORS = 10


class Life:
    """A site's folder and its log. A record is (download, row), and a download's first is all zeros."""

    def __init__(self, folder, kind, stuck=False):
        self.folder, self.kind, self.stuck = folder, kind, stuck
        self.names = list(random_site(folder, "star", SENSORS).names[:SENSORS])
        self.toml = (folder / "site.toml").read_text()
        self.download, self.count, self.start, self.missing = 0, 6, DAY, False
        self.blank, self.skipped, self.ranked, self.listing = False, 0, True, True
        self.released, self.quiet, self.noted = False, stuck, Played()
        """A log of 0.2.0 has no specimen. A quiet site's other gauges are stuck too."""
        self.bodies, self.played, self.revisions, self.kept = [], [], [], 0

    def head(self):
        return None, SimpleNamespace(saved=SimpleNamespace(rounds=len(self.bodies)))

    def rounds(self, first, limit):
        return [SimpleNamespace(body=body) for body in self.bodies[first : first + limit]]

    def write(self):
        lines = [",".join([self.kind, *self.names])]
        for row in range(self.count):
            rng = random.Random(1000 * self.download + (record := self.skipped + row))
            first, rest = 0 if self.stuck else rng.randrange(1, 5000), [rng.randrange(50)] * (SENSORS - 2)
            rest = [0] * len(rest) if self.quiet else rest
            values = [first, 9999 if record == 1 else 0, *rest] if record else [0] * SENSORS
            values[:2] = ["", ""] if self.blank and row > 1 else values[:2]
            stamps = {"round": row, "time (s)": 30 * row, "time": DAY + timedelta(seconds=30 * record)}
            lines.append(",".join(map(str, [stamps[self.kind], *values])))
        (self.folder / "readings.csv").write_text("\n".join(lines) + "\n")
        stated = [f'start_time = "{self.start}"'] * bool(self.start) + ["missing = [9999]"] * self.missing
        (self.folder / "site.toml").write_text("\n".join([self.toml, "[readings]", *stated]))

    def history(self):
        local = load_site(self.folder, first_round=self.kept)
        history = History.begin(local, *self.revisions[:1])
        for revision in self.revisions[1:]:
            history = history.then(revision)
        if not history.has_folder(history.site.revision):
            history = history.then(history.draft(local.files))
        self.revisions = list(history.revisions)
        return history

    def up(self, most=1000, by_clock=False):
        """Plays up to `most` rounds, and returns the notes."""
        self.write()
        history, notes = self.history(), []
        if self.bodies:
            self.kept = self.join(history).first_round([], notes.append)
            again = self.join(history := self.history()).first_round([self.kept - 1], str)
            assert again == self.kept, "at a second start"
        site, before = history.site, len(self.bodies)
        readings = site.readings([0, 1])
        for number in range(len(self.bodies), site.rounds)[:most]:
            time = site.start and not by_clock and site.time_of(number)
            time_ms = round(1000 * (time or DAY.replace(year=2030, second=7)).timestamp())
            top = [Outlier(n, int(value), 1, True) for n, value in enumerate(readings(number)) if value >= 0]
            top = (top[:1] if self.stuck else top) * self.listing
            channels = [ChannelVerdict(False, [], top) if self.ranked else ChannelVerdict(False, top, [])]
            more = {"time_ms": time_ms, "revision": site.revision}
            self.bodies.append(Decision(number, "complete", None, 1, 2, [], [], channels, **more).encode())
            self.played.append((self.download, number - self.kept))
        if len(self.bodies) > before and not self.released:
            self.noted = self.noted.then(Specimen.of(site), before)
        return notes

    def join(self, history):
        kept = self.noted.specimen.first_round if self.noted.specimen else self.kept
        listed = outliers(history, self, kept, self.noted.since)
        return Join(history, (len(self.bodies) - 1, self.bodies[-1]), kept, self.noted, listed)

    def next_download(self, count):
        self.download, self.count = self.download + 1, count

    def judged(self):
        return [row for download, row in self.played if download == self.download and row >= 0]


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("evidence", ["outliers", "specimen", "both"])
def test_every_record_is_played_once_and_in_order(tmp_path, seed, evidence):
    rng = random.Random(seed)
    life = Life(tmp_path, rng.choice(["round", "time (s)"]))
    life.released, life.listing = evidence == "outliers", evidence != "specimen"
    life.up(by_clock=life.kind == "round" and rng.random() < 0.3)  # As 0.2.0 did.
    backup = None
    for _ in range(8):
        step = rng.choice(["download", "forgot", "mend", "undate", "missing", "restart", "backup", "restore"])
        if step in ("download", "forgot"):
            life.count += 2
            life.up()
            assert life.judged() == list(range(life.count))
            count = life.count
            life.next_download(rng.randrange(4, 12))
            if step == "forgot" and life.count <= count:
                assert life.up()
            life.start, backup = DAY.replace(year=2040 + life.download), None
            life.up(4)
            continue
        if step == "mend":
            life.start = (life.start or DAY) + timedelta(seconds=rng.choice([-3600, -60, 45, 3600]))
        elif step == "undate":
            life.start = None
        elif step == "missing":
            life.missing = True
        elif step == "backup":
            backup = len(life.bodies), life.revisions, life.noted
        elif step == "restore" and backup:
            del life.bodies[backup[0] :], life.played[backup[0] :]
            _, life.revisions, life.noted = backup
        life.count += rng.randrange(4)
        life.up(rng.randrange(5))
    life.up()
    assert life.judged() == list(range(life.count))


@pytest.mark.parametrize("kind", ["round", "time (s)"])
def test_a_download_that_was_begun_under_the_old_start_time_is_noted_and_then_played_whole(tmp_path, kind):
    life = Life(tmp_path, kind)
    life.up()
    life.next_download(60)
    assert "first 6 records are passed over" in life.up()[0]
    life.start += timedelta(days=1)
    life.up()
    assert life.judged() == [*range(6, 60), *range(60)]


@pytest.mark.parametrize("hours", [-1, 1])
def test_where_the_log_cannot_tell_two_files_apart_no_record_is_lost(tmp_path, hours):
    """All that it holds is a stuck gauge's reading."""
    life = Life(tmp_path, "time (s)", stuck=True)
    life.up()
    life.count, life.start = 200, DAY + timedelta(hours=hours)
    assert life.up()
    assert set(life.judged()) == set(range(200))


@pytest.mark.parametrize("released", [False, True])
def test_a_download_that_lacks_the_gauges_that_stood_out_is_not_the_same_for_its_zeros(tmp_path, released):
    life = Life(tmp_path, "time (s)")
    life.released = released
    life.up()
    life.quiet = True  # Or the other gauges would show that it is the same file.
    life.count, life.start, life.blank = 9, DAY + timedelta(days=1), True
    assert life.up()
    assert life.judged() == [*range(6), *range(9)]


@pytest.mark.parametrize("hours", [-2, 0, 2])
def test_a_file_that_fills_an_earlier_gap_is_known_by_the_rounds_after_that(tmp_path, hours):
    life = Life(tmp_path, "time (s)")
    life.up()
    life.skipped, life.start = 20, DAY + timedelta(minutes=10)
    life.up()
    life.skipped, life.start, life.count = 0, DAY, 40
    life.up(3)
    life.start += timedelta(hours=hours)
    assert not any("may not be" in note for note in life.up())
    assert life.judged() == [*range(6), *range(6), *range(26, 40)]


@pytest.mark.parametrize("file", ["appended", "shorter", "corrected", "next, under a revision for it"])
def test_a_revised_start_time_holds_for_a_stale_folder(tmp_path, file):
    life = Life(tmp_path, "time (s)")
    life.up()
    life.count, life.start = 20, DAY + timedelta(hours=1)
    life.up(0 if "next" in file else 14)
    life.count, life.start, life.download = 4 if file == "shorter" else 25, DAY, int("next" in file)
    life.write()
    if file == "corrected":
        readings = tmp_path / "readings.csv"
        readings.write_text(readings.read_text().replace("\n570,", "\n570,1"))
    local = load_site(tmp_path)
    history = History.begin(local, life.revisions[0]).then(life.revisions[1])
    likeness = Comparison(history.site, life.noted.specimen.cells()).at(0)
    assert (likeness.same, likeness.other) == ("next" not in file, "next" in file)
    assert (likeness.differing > 0 or history.site.rounds < len(life.bodies)) == (file != "appended")
    assert history.restated() == {"start_time"} and not life.join(history).outlived()


def test_a_setting_that_dates_nothing_plays_no_record_again(tmp_path):
    """Though the log holds nothing to know the file by."""
    life = Life(tmp_path, "time", stuck=True)
    life.start = None
    life.up()
    life.skipped = 6
    life.up()
    life.skipped, life.count, life.missing = 0, 15, True
    assert "first 12 records are passed over" in life.up()[0]
    assert life.judged() == [*range(6), *range(6), 12, 13, 14]


def test_a_site_without_top_knows_its_file_by_the_threshold_outliers(tmp_path):
    life = Life(tmp_path, "time (s)")
    life.ranked = False
    life.up()
    life.count, life.start = 9, DAY + timedelta(hours=1)
    life.up()
    assert life.judged() == list(range(9))


def test_one_equal_outlier_among_rounds_without_any_does_not_make_it_the_same_file(tmp_path):
    life = Life(tmp_path, "time (s)")
    life.ranked = False
    life.up()
    for number, body in enumerate(life.bodies[1:], 1):
        life.bodies[number] = replace(
            Decision.decode(body), channels=[ChannelVerdict(False, [], [])]
        ).encode()
    life.next_download(9)
    life.start += timedelta(days=1)
    life.up()
    assert life.judged() == list(range(9))


def test_nor_does_one_mended_outlier_make_it_another_file_when_it_is_dated_anew(tmp_path):
    life = Life(tmp_path, "time (s)")
    life.ranked = False
    life.up()
    for number, body in enumerate(life.bodies):
        spike = [Outlier(0, 77_777, 1, True)] * (number == 2)
        life.bodies[number] = replace(
            Decision.decode(body), channels=[ChannelVerdict(False, spike, [])]
        ).encode()
    life.count, life.start = 20, DAY - timedelta(minutes=5)
    life.up()
    assert life.judged() == list(range(20))


def test_another_interval_is_no_jump_in_the_logs_times(tmp_path):
    """So a last round that agrees by chance does not outweigh the others."""
    life = Life(tmp_path, "time (s)")
    life.up()
    readings = tmp_path / "readings.csv"
    head, *rows = readings.read_text().splitlines()
    cells = [",".join(["7"] * SENSORS)] * 5 + [rows[-1].partition(",")[2]]
    readings.write_text("\n".join([head, *(f"{600 * row},{each}" for row, each in enumerate(cells))]) + "\n")
    assert life.join(life.history()).first_round([], str) == 5


@pytest.mark.parametrize(("skipped", "keys"), [(0, []), (3, ["encoding"]), (100, ["encoding"])])
def test_its_own_dates_show_that_a_file_is_not_the_one_that_a_setting_was_revised_for(
    tmp_path, skipped, keys
):
    life = Life(tmp_path, "time", stuck=True)
    life.start = None
    life.up()
    life.count = 9
    life.write()
    with (tmp_path / "site.toml").open("a") as file:
        file.write('\nencoding = "latin-1"')
    with patch.object(life, "write"):
        life.up()
    life.skipped, life.count = skipped, 12
    life.write()
    history = History.begin(load_site(tmp_path), life.revisions[0]).then(life.revisions[1])
    assert life.join(history).outlived() == keys


class Calm(Life):
    """A site without `top`, whose file has local times. Only every `every`th round lists anybody."""

    def __init__(self, folder, every=5):
        super().__init__(folder, "time")
        self.start, self.ranked, self.count, self.every = None, False, 40, every
        self.zone, self.late = "+01:00", {}

    def write(self):
        super().write()
        readings = self.folder / "readings.csv"
        head, *rows = readings.read_text().splitlines()
        for number, row in enumerate(rows):
            time = DAY + timedelta(seconds=30 * number + self.late.get(number, 0))
            rows[number] = f"{time:%F %T},{row.partition(',')[2]}"
        readings.write_text("\n".join([head, *rows]) + "\n")
        with (self.folder / "site.toml").open("a") as file:
            file.write(f'\ntime_zone = "{self.zone}"')

    def up(self, most=1000, by_clock=False):
        notes = super().up(most, by_clock)
        for number in range(len(self.bodies)):
            if number % self.every:
                self.restate(number, channels=[ChannelVerdict(False, [], [])])
        return notes

    def restate(self, number, **fields):
        self.bodies[number] = replace(Decision.decode(self.bodies[number]), **fields).encode()


sparse = pytest.mark.parametrize("every", [1, 5, 1000])


@sparse
def test_a_corrected_time_zone_plays_no_record_again(tmp_path, every):
    life = Calm(tmp_path, every)
    life.up(30)
    life.zone = "+00:00"
    life.up()
    assert life.judged() == list(range(40))


@sparse
@pytest.mark.parametrize("played", [20, 170])
def test_a_time_zone_that_was_revised_before_the_upgrade_does_not_make_the_file_new(tmp_path, every, played):
    life = Calm(tmp_path, every)
    life.count, life.released = 200, True
    life.up(played)
    life.zone = "+00:00"
    life.write()
    revision = life.history().revisions[1]
    for number in range(4, played):
        life.restate(number, revision=1)  # With its old time, as 0.2.0 did.
    life.zone = "+01:00"
    life.write()
    history = History.begin(load_site(tmp_path), life.revisions[0]).then(revision)
    assert not life.join(history).outlived()
    assert life.join(history).first_round([], str) == 0


@sparse
def test_appended_records_of_a_clock_that_stepped_by_a_second_play_none_again(tmp_path, every):
    life = Calm(tmp_path, every)
    life.count = 10
    life.up()
    life.count, life.late = 50, dict.fromkeys(range(10, 50), 1)
    life.up()
    assert life.judged() == list(range(50))


def test_a_slower_download_that_follows_within_half_its_interval_is_played_whole(tmp_path):
    life = Calm(tmp_path)
    life.count = 10
    life.up()
    life.next_download(5)
    life.late = {row: 300 + 570 * row for row in range(5)}
    life.up()
    assert life.judged() == list(range(5))


class Logger(Life):
    """A healthy site, whose log holds no reading. Its file is a part of one series, on a clock that errs."""

    lead_s = 0

    def __init__(self, folder, kind, changes=1.0):
        super().__init__(folder, kind)
        self.listing, self.count, self.error_h, self.late_from = False, 30, 0, 10**6
        self.mended, self.dropped, self.scaled, self.had = set(), set(), set(), []
        rng, self.series = random.Random(0), [[0] * SENSORS]
        for _ in range(1500):
            self.series.append([rng.randrange(9) if rng.random() < changes else v for v in self.series[-1]])

    def write(self):
        columns = [each for each in range(SENSORS) if each not in self.dropped]
        lines = [",".join([self.kind, *(self.names[each] for each in columns)])]
        for row, record in enumerate(range(self.skipped, self.skipped + self.count)):
            time = DAY + timedelta(seconds=30 * record + (record >= self.late_from))
            stamp = {"round": row, "time (s)": 30 * row + self.lead_s, "time": f"{time:%F %T}"}[self.kind]
            values = [self.series[record][each] * (1 + (each in self.scaled)) for each in columns]
            values[0] += 500 * (record in self.mended)
            lines.append(",".join(map(str, [stamp, *values])))
        (self.folder / "readings.csv").write_text("\n".join(lines) + "\n")
        start = DAY + timedelta(hours=self.error_h, seconds=30 * self.skipped)
        stated = {"time": f'time_zone = "{-self.error_h:+03}:00"', "time (s)": f'start_time = "{start}"'}
        (self.folder / "site.toml").write_text(f"{self.toml}\n[readings]\n{stated.get(self.kind, '')}")

    def up(self, most=1000):
        before, notes = len(self.played), super().up(most)
        self.had += [self.skipped + row for _, row in self.played[before:] if row >= 0]
        return notes


@pytest.mark.parametrize("seed", range(45))
def test_a_healthy_site_plays_each_record_once_through_any_downloads_and_corrections(tmp_path, seed):
    rng = random.Random(seed)
    life, due = Logger(tmp_path, ["time", "time (s)", "round"][seed % 3], rng.choice([1, 0.4])), [0]
    for _ in range(7):
        life.up(rng.choice([2, 15, 1000]))
        end = life.skipped + life.count
        step = rng.choice(["append", "overlap", "cumulative", *["follow", "gap"] * (life.kind != "round")])
        if step != "append":
            life.up()
            due += range(max(life.skipped, due[-1] + 1), end)
        starts = {"overlap": end - rng.randrange(10, 25), "cumulative": 0, "follow": end, "gap": end + 50}
        life.skipped = starts.get(step, life.skipped)
        life.count = max(end, life.skipped) + rng.randrange(25, 60) - life.skipped
        edit = rng.choice(["none", "clock", "clock", "cell", "column", "scale", "step"])
        # Nothing ties elapsed times to the log but their `start_time`, if they have no record in common.
        if edit == "clock" and (life.kind == "time" or step not in ("follow", "gap")):
            life.error_h = rng.choice([-2, -1, 0, 1, 2])
        life.mended ^= {end - 3} if edit in ("cell", "clock") else set()
        life.dropped ^= {4} if edit == "column" else set()
        life.scaled ^= {7} if edit == "scale" else set()
        life.late_from = min(life.late_from, end) if edit == "step" else life.late_from
    life.up()
    assert life.had == [*due, *range(max(life.skipped, due[-1] + 1), life.skipped + life.count)]


@pytest.mark.parametrize("changes", [0.02, 0.05, 0.1, 0.3])
def test_slow_readings_that_carry_on_in_the_next_download_are_no_overlap(tmp_path, changes):
    life = Logger(tmp_path, "time (s)", changes)
    for life.skipped in range(0, 600, 30):
        life.up()
    assert life.had == list(range(600))


def test_a_download_from_a_clock_that_was_set_back_to_the_last_ones_start_is_played_whole(tmp_path):
    life = Logger(tmp_path, "time")
    life.count = 120
    life.up()
    life.series, life.error_h = life.series[120:], 1
    life.up()
    assert life.had == [*range(120), *range(120)]


@pytest.mark.parametrize("kind", ["time", "time (s)"])
def test_a_file_that_is_saved_again_with_fewer_decimals_is_the_same(tmp_path, kind):
    life = Logger(tmp_path, kind)
    whole, life.series = life.series, [[value + 0.123 for value in row] for row in life.series]
    life.up(20)
    life.series, life.error_h = whole, 1
    life.up()
    assert life.had == list(range(30))


def test_a_next_download_of_quiet_gauges_is_not_the_last_one_rounded(tmp_path):
    life, rng = Logger(tmp_path, "time (s)"), random.Random(0)
    life.series = [[round(rng.uniform(-0.1, 0.1), 3) for _ in range(SENSORS)] for _ in range(60)]
    life.series[5][3] += 8
    life.up()
    life.skipped = 30
    life.up()
    assert life.had == list(range(60))


def test_a_download_that_was_never_played_is_no_evidence(tmp_path):
    life = Logger(tmp_path, "time")
    life.up(20)
    life.skipped = 500
    life.up(0)
    life.skipped, life.error_h = 0, 1
    life.up()
    assert life.had == list(range(30))


def test_mending_records_that_were_never_played_does_not_make_it_another_file(tmp_path):
    life = Logger(tmp_path, "time")
    life.count = 400
    life.up(12)
    life.series[25:] = [[value + 50 for value in row] for row in life.series[25:]]
    life.error_h = 5
    life.up()
    assert life.had == list(range(400))


def over_the_start_of_summer_time(folder, played):
    """Its clock leaps by an hour, or 120 rounds, before record 8. The zone that knows it is set later."""
    life = Calm(folder)
    life.zone, life.count, before_s = "+00:00", 2000, 28 * 86_400 + 7200 - 8 * 30
    life.late = {record: before_s + 3600 * (record >= 8) for record in range(life.count)}
    life.up(played)
    life.zone = "Europe/Berlin"
    life.up(5)
    return life


def test_a_zone_that_closes_a_gap_which_is_yet_to_come_plays_no_record_again(tmp_path):
    assert over_the_start_of_summer_time(tmp_path, 6).judged() == list(range(11))


def test_nor_does_one_skip_records_if_the_log_has_passed_that_gap(tmp_path):
    assert over_the_start_of_summer_time(tmp_path, 160).judged()[160:] == list(range(40, 45))


@pytest.mark.parametrize("lead_s", [0, 30])
def test_an_overlapping_download_under_the_last_one_s_start_time_is_refused_with_its_own(tmp_path, lead_s):
    life = Logger(tmp_path, "time (s)")
    life.lead_s = lead_s
    life.up()
    life.skipped, life.count = 20, 40
    life.error_h = -20 * 30 / 3600
    with pytest.raises(UserError, match=r'set start_time = "2026-03-01T00:10:00\+00:00"'):
        life.up()
    life.error_h = 0
    life.up()
    assert life.had == list(range(60))


@pytest.mark.parametrize("kind", ["time", "time (s)"])
@pytest.mark.parametrize("hours", [-5, 5])
def test_mended_records_that_were_never_played_do_not_make_it_another_file(tmp_path, kind, hours):
    life = Logger(tmp_path, kind)
    life.count = 400
    life.up(12)
    life.series[25:], life.error_h = [[value + 5 for value in row] for row in life.series[25:]], hours
    life.up(5)
    life.error_h += 1
    life.up()
    assert life.had == list(range(400))


class Spring(Logger):
    """Its clock is put forward for summer time at the record 30, and `had` goes by the readings."""

    zone, offsets, ahead = "UTC", None, timedelta()

    def write(self):
        lines = [",".join(["time", *self.names])]
        for record in range(self.skipped, self.count):
            time = datetime(2026, 3, 29, 2) + timedelta(minutes=5 * (record - 30) + 60 * (record >= 30))
            time = time.replace(tzinfo=self.offsets) + self.ahead
            lines.append(",".join(map(str, [time, record, *self.series[record][1:]])))
        (self.folder / "readings.csv").write_text("\n".join(lines) + "\n")
        (self.folder / "site.toml").write_text(f'{self.toml}\n[readings]\ntime_zone = "{self.zone}"')

    def up(self, most=1000):
        before = len(self.bodies)
        Life.up(self, most)
        read = self.history().site.values([0])
        values = [read(number)[0] for number in range(before, len(self.bodies))]
        self.had += [int(value) for value in values if value >= 0]


@pytest.mark.parametrize("zones", [("UTC", "Europe/Berlin"), ("Europe/Berlin", "UTC")])
@pytest.mark.parametrize("played", [12, 35, 46, 300])
def test_a_zone_that_closes_or_opens_the_gap_of_summer_time_plays_each_record_once(tmp_path, zones, played):
    life = Spring(tmp_path, "time")
    life.count, life.zone = 900, zones[0]
    life.up(played)
    life.zone = zones[1]
    life.up()
    assert life.had == list(range(900))


def test_a_download_that_begins_earlier_is_not_dated_by_the_last_one_s_start_time(tmp_path):
    life = Logger(tmp_path, "time (s)")
    life.skipped = 20
    life.up()
    life.skipped, life.count, life.error_h = 0, 80, 20 / 120
    with pytest.raises(UserError, match='start_time = "2026-03-01T00:00:00'):
        life.up()
    life.error_h = 0
    life.up()
    assert life.had == list(range(20, 80))


def test_an_overlapping_download_with_fewer_decimals_and_a_corrected_zone_plays_each_record_once(tmp_path):
    life = Logger(tmp_path, "time")
    whole, life.series = life.series, [[value + 0.123 for value in row] for row in life.series]
    life.up()
    life.series, life.error_h, life.skipped = whole, 1, 15
    life.up()
    assert life.had == list(range(45))


@known_issue("to half a step, its readings never vary")
def test_a_redated_file_that_was_rounded_and_varied_by_less_than_a_step_plays_each_record_once(tmp_path):
    life = Logger(tmp_path, "time (s)")
    life.series = [[5.01 + value / 25 for value in row] for row in life.series]
    life.up(20)
    life.series, life.error_h = [[5] * SENSORS for _ in life.series], 1
    life.up()
    assert life.had == list(range(30))


def test_a_zone_that_moves_only_the_summer_of_a_file_skips_no_record(tmp_path):
    life, london = Calm(tmp_path), ZoneInfo("Europe/London")
    life.zone, life.count = "UTC", 6000
    for record in range(life.count):
        hours = record + 2 * (record >= 5712)  # Read as UTC, autumn's repeated hour would be refused.
        clock = (DAY + timedelta(hours=hours)).astimezone(london).replace(tzinfo=UTC)
        life.late[record] = (clock - DAY).total_seconds() - 30 * record
    life.up(700)
    life.zone = "Europe/London"
    life.up(2)
    assert life.judged()[700:] == [699, 700]


def test_a_zone_that_moves_slow_records_by_less_than_half_a_round_plays_none_again(tmp_path):
    life = Calm(tmp_path)
    life.zone, life.count = "UTC", 60
    life.late = {record: record * (86_400 - 30) for record in range(life.count)}
    life.up(40)
    life.zone = "Europe/Berlin"
    life.up()
    assert life.judged() == list(range(60))


def test_an_overlapping_download_with_fewer_decimals_and_no_dates_plays_each_record_once(tmp_path):
    life = Logger(tmp_path, "round")
    whole, life.series = life.series, [[value + 0.123 for value in row] for row in life.series]
    life.up()
    life.series, life.skipped = whole, 20
    life.up()
    assert life.had == list(range(50))


def test_a_redated_file_is_known_by_decimals_that_are_finer_than_a_step_though_it_has_lost_some(tmp_path):
    life = Logger(tmp_path, "time (s)")
    whole, life.series = (
        life.series,
        [[round(5.001 + value / 100, 3) for value in row] for row in life.series],
    )
    life.up(20)
    life.series, life.error_h = [[round(5 + value / 100, 2) for value in row] for row in whole], 1
    life.up()
    assert life.had == list(range(30))


def test_an_overlap_under_a_corrected_zone_is_placed_by_the_records_after_the_clock_change(tmp_path):
    life = Spring(tmp_path, "time")
    life.count = 33
    life.up()
    life.skipped, life.count, life.zone = 10, 90, "Europe/Berlin"
    life.up()
    assert life.had == list(range(90))


@pytest.mark.parametrize(
    ("played", "listing"),
    [
        (46, True),
        (60, False),
        pytest.param(46, False, marks=known_issue("no reading since the gap is known")),
    ],
)
def test_a_file_that_is_exported_again_with_its_offsets_skips_no_record(tmp_path, played, listing):
    life = Spring(tmp_path, "time")
    life.count, life.listing = 200, listing
    life.up(played)
    life.offsets = ZoneInfo("Europe/Berlin")
    life.up()
    assert life.had == list(range(200))


def test_a_numbered_download_with_its_own_start_time_is_played_whole_after_a_log_without_times(tmp_path):
    life = Life(tmp_path, "round")
    life.released = True
    life.up()
    life.bodies = [replace(Decision.decode(body), time_ms=None).encode() for body in life.bodies]
    life.next_download(9)
    life.start += timedelta(days=1)
    life.up()
    assert life.judged() == list(range(9))


@known_issue("rounded readings that recur in a next download would look the same")
def test_a_rounded_overlap_with_a_later_start_time_plays_each_record_once(tmp_path):
    life = Logger(tmp_path, "time (s)")
    whole, life.series = life.series, [[value + 0.123 for value in row] for row in life.series]
    life.up()
    life.series, life.error_h, life.skipped = whole, 1, 15
    life.up()
    assert life.had == list(range(45))


class Fast(Logger):
    """It writes three undated records a round, and `had` goes by the readings."""

    def write(self):
        lines = [",".join(["time (s)", *self.names])]
        for row, record in enumerate(range(self.skipped, self.count)):
            lines.append(",".join(map(str, [10 * row, record, *self.series[record][1:]])))
        (self.folder / "readings.csv").write_text("\n".join(lines) + "\n")

    up = Spring.up


@pytest.mark.parametrize(
    "begins", [60, pytest.param(61, marks=known_issue("the two files' rounds take no record in common"))]
)
def test_an_undated_overlap_of_a_logger_that_is_faster_than_the_rounds_skips_no_round(tmp_path, begins):
    life = Fast(tmp_path, "time (s)")
    life.count = 88
    life.up()
    life.skipped, life.count = begins, begins + 118
    life.up()
    assert [record // 3 for record in life.had] == list(range(60))


@pytest.mark.parametrize(
    "played", [20, pytest.param(10, marks=known_issue("a file's own later dates outweigh equal readings"))]
)
def test_a_file_that_is_exported_again_with_a_western_offset_plays_no_record_again(tmp_path, played):
    life = Spring(tmp_path, "time")
    life.up(played)
    life.offsets = timezone(timedelta(hours=-1))
    life.up()
    assert life.had == list(range(30))


@pytest.mark.parametrize(
    "begins", [0, pytest.param(15, marks=known_issue("nothing shows that the log's times were local"))]
)
def test_a_next_download_that_is_the_first_with_an_eastern_offset_skips_no_record(tmp_path, begins):
    life = Spring(tmp_path, "time")
    life.count = 15
    life.up()
    life.skipped, life.count, life.offsets = begins, 30, ZoneInfo("Europe/Berlin")
    life.up()
    assert life.had == list(range(30))


def test_a_file_that_is_exported_again_in_local_time_by_a_mended_clock_plays_no_record_again(tmp_path):
    life = Spring(tmp_path, "time")
    life.count = 16
    life.up(10)
    life.ahead, life.zone = timedelta(minutes=65), "+01:00"
    life.up()
    assert life.had == list(range(16))


@known_issue("a next download with its own start_time would look the same")
def test_a_numbered_file_that_gets_a_gauge_factor_and_its_first_start_time_plays_no_record_again(tmp_path):
    life = Logger(tmp_path, "round")
    life.up(15)
    life.series = [[1.5 * value for value in row] for row in life.series]
    life.write()
    with (tmp_path / "site.toml").open("a") as file, patch.object(life, "write"):
        print(f'start_time = "{DAY}"', file=file, flush=True)
        life.up()
    assert life.had == list(range(30))


class Autumn(Spring):
    """Its clock keeps the time of `local`, and is put back at `change`, which is the record 50."""

    def write(self):
        lines = [",".join(["time", *self.names])]
        for record in range(self.skipped, self.count):
            time = (self.change + timedelta(minutes=10 * (record - 50))).astimezone(ZoneInfo(self.local))
            lines.append(",".join(map(str, [f"{time:%F %T}", record, *self.series[record][1:]])))
        (self.folder / "readings.csv").write_text("\n".join(lines) + "\n")
        (self.folder / "site.toml").write_text(f'{self.toml}\n[readings]\ntime_zone = "{self.zone}"')


@pytest.mark.parametrize("begins", [0, 10, 30])
@pytest.mark.parametrize(
    ("zone", "change"), [("Europe/Berlin", "2026-10-25T01:00Z"), ("America/New_York", "2026-11-01T06:00Z")]
)
def test_a_zone_that_autumn_s_repeated_hour_calls_for_plays_each_record_once(tmp_path, zone, change, begins):
    life = Autumn(tmp_path, "time")
    life.local, life.change = zone, datetime.fromisoformat(change)
    life.up()
    life.skipped, life.count, life.zone = begins, 70, zone
    life.up()
    assert life.had == list(range(70))


@known_issue("read as UTC, it begins with the hour's second pass")
def test_a_zone_that_comes_with_a_download_from_within_the_repeated_hour_skips_no_record(tmp_path):
    life = Autumn(tmp_path, "time")
    life.local, life.change, life.count = "Europe/Berlin", datetime(2026, 10, 25, 1, tzinfo=UTC), 47
    life.up()
    life.skipped, life.count, life.zone = 47, 53, life.local
    life.up()
    assert life.had == list(range(53))


@known_issue("the old zone dates the new file too, though only the last one was in it")
@pytest.mark.parametrize(
    ("zone", "change", "begins", "released"),
    [("Europe/Berlin", "2026-10-25T01:00Z", 23, False), ("America/New_York", "2026-11-01T06:00Z", 24, True)],
)
def test_a_logger_that_goes_from_utc_to_local_time_in_autumn_has_each_record_played_once(
    tmp_path, zone, change, begins, released
):
    life = Autumn(tmp_path, "time")
    life.local, life.change, life.count, life.released = "UTC", datetime.fromisoformat(change), 24, released
    life.up()
    life.skipped, life.count, life.zone, life.local = begins, 70, zone, zone
    life.up()
    assert life.had == list(range(70))
