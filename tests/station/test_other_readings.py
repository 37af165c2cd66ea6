"""A host and a station that have read different downloads."""

import asyncio
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta
from random import Random
from types import SimpleNamespace

import pytest
from msgspec import structs

from harness.known import known_issue
from harness.sites import edit_site, random_site
from oddspan.errors import DecodeError
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.hostlink import HostToStation
from oddspan.sim.host.paced import PacedHost
from oddspan.site.history import History, Revision
from oddspan.site.load import load_site
from oddspan.site.specimen import Specimen
from oddspan.station import placement
from oddspan.station.desk import Era
from oddspan.station.pacing import gateway_desk
from oddspan.station.placement import Played, due_round, placed_at

STATIONS = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")


def download(folder, day, rounds):
    random_site(folder, "star", 8)
    rows = "".join(f"2027-03-0{day} 00:0{n}:00,1\n" for n in range(rounds))
    (folder / "readings.csv").write_text(f"time,S0\n{rows}")
    return load_site(folder)


@pytest.mark.parametrize(("day", "heard"), [(1, True), (2, False)])
def test_a_station_takes_values_only_from_a_file_with_its_own_times(tmp_path, day, heard):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    desk = gateway_desk(cluster, download(tmp_path / "a/site", 1, 5))
    desk.lead(1, 0)
    host = PacedHost(cluster, download(tmp_path / "b/site", day, 9), 0, tmp_path)
    with nullcontext() if heard else pytest.raises(DecodeError, match=r"2027-03-02.*2027-03-01"):
        desk.receive(0, host._stamped(HostToStation(0)), 0)
    assert desk.gateways_up == heard


def test_a_host_that_has_yet_to_learn_of_a_revised_time_zone_is_told_of_it(tmp_path):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    first = Revision(0, (site := download(tmp_path / "a/site", 1, 5)).files)
    with (site.folder / "site.toml").open("a") as file:
        file.write('\n[readings]\ntime_zone = "+02:00"\n')
    history = History.begin(edited := load_site(site.folder), first).then(Revision(1, edited.files))
    desk = gateway_desk(cluster, history.sites[0])
    desk.follow(history, 1)
    host = PacedHost(cluster, download(tmp_path / "b/site", 1, 5), 0, tmp_path)
    desk.receive(0, host._stamped(HostToStation(0, running=False)), 0)
    assert desk.drain(0)[0][0][1].revisions


def test_a_station_without_readings_holds_each_host_against_those_that_are_connected(tmp_path):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    (folder := download(tmp_path / "a/site", 1, 5).folder).joinpath("readings.csv").unlink()
    desk = gateway_desk(cluster, load_site(folder, need_readings=False))

    def connect(index, day):
        host = PacedHost(cluster, download(tmp_path / f"{index}-{day}/site", day, 9), index, tmp_path)
        return desk.receive(index, host._stamped(HostToStation(0)), 0)

    assert connect(0, 1)
    with pytest.raises(DecodeError, match=r"2027-03-02.*another host's.*2027-03-01"):
        connect(1, 2)
    desk.peer_down(0)
    assert connect(1, 2) and connect(0, 2)


@pytest.mark.parametrize("day", [1, 2])
def test_a_host_that_lacks_a_revision_gets_no_clock_until_its_file_has_been_checked(tmp_path, day):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    site = download(tmp_path / "a/site", 1, 5)
    edited = edit_site(site.folder, tmp_path / "edited", toml={"k = 3": "k = 2"})
    history = History.begin(site)
    history = history.then(history.draft(site.files.replacing({"site.toml": edited / "site.toml"})))
    desk = gateway_desk(cluster, site)
    desk.follow(history, 1)
    desk.lead(1, 0)
    desk.receive(0, HostToStation(5, revision=1, digest=history.digests[1]), 0)
    host = PacedHost(cluster, download(tmp_path / "b/site", day, 9), 1, tmp_path)

    def ask():
        desk.receive(1, host._stamped(HostToStation(0, running=False)), 0)
        return dict(desk.drain(0)[0])[1]

    replies = ask(), ask()
    assert [reply.clock for reply in replies] == [None, None]
    host._follower.take(replies[0])
    host._history = host._follower.history
    with nullcontext() if day == 1 else pytest.raises(DecodeError, match="2027-03-02"):
        assert ask().clock == 5


@pytest.mark.parametrize(("term", "clock"), [(None, None), (1, 5)])
def test_a_station_that_lacks_a_host_s_revision_starts_it_only_if_it_conducts(tmp_path, term, clock):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    desk = gateway_desk(cluster, download(tmp_path / "a/site", 1, 5))
    desk.lead(term, 0)
    desk.receive(0, HostToStation(5), 0)
    desk.receive(1, HostToStation(0, running=False, revision=1, digest=b"later", dated="otherwise"), 0)
    assert dict(desk.drain(0)[0])[1].clock == clock


def series(folder, records, settings="", dated=True, mended=None):
    """Every sensor's reading follows from the record's number, which also gives its time."""
    names = random_site(folder, "star", 8).names[:8]
    rows = [["time" if dated else "round", *names]]
    for row, record in enumerate(records):
        values = [Random(f"{record}{name}").randrange(9) for name in names]
        values[0] += record == mended
        rows.append([datetime(2027, 3, 1) + timedelta(seconds=30 * record) if dated else row, *values])
    (folder / "readings.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    with (folder / "site.toml").open("a") as file:
        file.write(f"\n[readings]\n{settings}\n")
    return load_site(folder)


def without_readings(tmp_path, cluster, settings=""):
    (folder := series(tmp_path / "a/site", range(3), settings).folder).joinpath("readings.csv").unlink()
    desk = gateway_desk(cluster, load_site(folder, need_readings=False))
    desk.lead(1, 10)
    return desk


def asks_to_start(desk, host):
    """Whether it gets a clock once it has answered the station's question, and the status's reason."""
    for now_s in 0, 100:
        desk.receive(0, host._stamped(HostToStation(0, running=False)), now_s)
        host._replies = dict(desk.drain(now_s + 100)[0])
        if any(reply.clock is not None for reply in host._replies.values()):
            return True, desk.standstill
        asyncio.run(host._find_places())
    return False, desk.standstill


def by_hand(tmp_path, site, played, next_round, settings="", last=None, placed=""):
    hosts = Hosts(("127.0.0.1:3",))
    cluster = Cluster("", STATIONS, hosts, speed=10, data=str(tmp_path), placed=placed)
    desk = without_readings(tmp_path, cluster, settings)
    desk.lead(1, next_round)
    desk.played, desk.era = played, Era(last=last)
    return asks_to_start(desk, PacedHost(cluster, site, 0, tmp_path))


@pytest.mark.parametrize(("records", "heard"), [(range(30), True), (range(5, 25), False)])
def test_hosts_on_downloads_without_dates_are_compared_by_their_readings(tmp_path, records, heard):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    desk = without_readings(tmp_path, cluster)
    for index, own in enumerate([range(20), records]):
        site = series(tmp_path / f"{index}/site", own, dated=False, mended=3 + index)
        report = PacedHost(cluster, site, index, tmp_path)._stamped(HostToStation(0, running=False))
        with nullcontext() if heard or not index else pytest.raises(DecodeError, match="another host's"):
            assert desk.receive(index, report, 0)


@pytest.mark.parametrize(
    ("records", "settings", "due"),
    [
        pytest.param(range(20, 60), "", None, id="appended"),
        pytest.param(range(20, 60), 'time_zone = "+01:00"', None, id="another zone"),
        pytest.param(range(5), "", None, id="older"),
        pytest.param(range(25, 60), "", 5, id="overlaps"),
        pytest.param(range(30, 60), "", 10, id="follows"),
        pytest.param(range(30, 60), 'time_zone = "+00:04"', 10, id="follows, in a zone that was corrected"),
        pytest.param(range(90, 99), "", 11, id="after a gap"),
        pytest.param(range(60), "", -20, id="begins earlier"),
    ],
)
def test_no_host_starts_where_it_would_skip_or_repeat_records(tmp_path, records, settings, due):
    """The log has played the records 20 to 29."""
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    played = Specimen.of(series(tmp_path / "old/site", range(20, 30)))
    site = series(tmp_path / "b/site", records, settings, mended=22)

    def start(cluster, site):
        desk = without_readings(tmp_path, cluster, settings)
        desk.played = played
        return asks_to_start(desk, PacedHost(cluster, site, 0, tmp_path))

    started, reason = start(cluster, site)
    assert started == (due is None)
    if due is not None:
        assert f"set first_round = {due} " in reason
        assert start(cluster, load_site(site.folder, first_round=due))[0]
        assert start(structs.replace(cluster, placed=placed_at(site, 0)), site)[0]
        assert f'set placed = "{placed_at(site, 0)}"' in reason
        # Left from an earlier download with these dates, which had another place.
        assert not start(structs.replace(cluster, placed=placed_at(site, -7)), site)[0]


@pytest.mark.parametrize(("zone", "due"), [("+01:00", 700), ("-01:00", 820)])
def test_the_advice_skips_no_record_after_a_revised_time_zone(tmp_path, zone, due):
    """The specimens share too few records to deny an overlap of an hour."""
    old = series(tmp_path / "old/site", range(700))
    new = series(tmp_path / "new/site", range(700, 900), f'time_zone = "{zone}"')
    history = History.begin(new, Revision(0, old.files)).then(Revision(1, new.files))
    assert due_round(Specimen.of(old), Specimen.of(history.site), 700) == due


def test_a_file_whose_unplayed_records_were_mended_is_no_next_download(tmp_path):
    played = Specimen.of(series(tmp_path / "old/site", range(400)))
    file = Specimen.of(series(tmp_path / "new/site", range(400), 'time_zone = "-05:00"'))
    head = file.values[: 8 * 12 * len(file.sensors)]
    file = structs.replace(file, values=head + bytes(len(file.values) - len(head)))
    assert played.likeness(file).other and due_round(played, file, 12) is None
    assert not Played().then(played, 0).then(file, 13).beheaded


def ending(record, late_ms=0):
    """A log's round 9 at the time of this record."""
    return 9, round(1000 * datetime(2027, 3, 1, tzinfo=UTC).timestamp()) + 30_000 * record + late_ms


@pytest.mark.parametrize(("begins", "due"), [(90, 11), (30, 10), (25, 5), (0, -20)])
def test_no_host_starts_on_a_next_download_that_came_with_the_upgrade(tmp_path, begins, due):
    site = series(tmp_path / "b/site", range(begins, 120))
    started, reason = by_hand(tmp_path, site, None, 10, last=ending(29))
    assert not started and f"set first_round = {due} " in reason
    assert by_hand(tmp_path, load_site(site.folder, first_round=due), None, 10, last=ending(29))[0]
    assert by_hand(tmp_path, site, None, 10, last=ending(29), placed=placed_at(site, 0))[0]


@pytest.mark.parametrize(
    ("last", "warned"),
    [(ending(29), False), (ending(29, 1000), False), (ending(70, 7123), True), (ending(9000), True)],
)
def test_the_upgrade_stops_no_host_on_a_log_that_its_file_or_a_clock_has_dated(
    tmp_path, caplog, last, warned
):
    assert by_hand(tmp_path, series(tmp_path / "b/site", range(20, 120)), None, 10, last=last)[0]
    assert ("first 10 records are passed over" in caplog.text) == warned


def test_nor_on_one_that_an_earlier_time_zone_has_dated(tmp_path):
    old = series(tmp_path / "old/site", range(20, 400))
    new = series(tmp_path / "new/site", range(20, 400), 'time_zone = "+01:00"')
    history = History.begin(new, Revision(0, old.files)).then(Revision(1, new.files))
    assert not placement.misdates(Specimen.of(history.site), ending(29))


@pytest.mark.parametrize("settings", ['start_time = "2027-02-28T23:10Z"', 'time_zone = "+01:00"'])
def test_dates_that_may_be_corrected_with_the_upgrade_pass_over_no_more_than_the_log_has(tmp_path, settings):
    """The log has ten rounds, and by these dates it would have had 30 records or more."""
    old = series(tmp_path / "old/site", range(20, 30))
    new = series(tmp_path / "new/site", range(400), settings, dated="zone" in settings)
    history = History.begin(new, Revision(0, old.files)).then(Revision(1, new.files))
    assert placement.due_by_dates(Specimen.of(history.site), ending(29), 10, new.reads_by) is None


def test_nor_do_those_of_a_heading_that_now_overrules_the_time_zone(tmp_path):
    readings = series(tmp_path / "site", range(400), 'time_zone = "-01:00"').folder / "readings.csv"
    readings.write_text(readings.read_text().replace(" ", ",").replace("time", "Date (UTC),Time (UTC)"))
    site = load_site(readings.parent)
    assert placement.due_by_dates(Specimen.of(site), ending(129), 10, site.reads_by) is None


@pytest.mark.parametrize(("judged", "started"), [(1, True), (0, False)])
def test_the_upgrade_stops_no_host_for_a_start_time_that_rounds_were_judged_under(tmp_path, judged, started):
    """0.2.0 went on dating them by the first. One that is revised later may be a next download's."""
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    old, new = (
        series(tmp_path / f"{hour}/site", range(99), f'start_time = "2027-03-01T0{hour}:00Z"', dated=False)
        for hour in (0, 1)
    )
    history = History.begin(new, Revision(0, old.files)).then(Revision(1, new.files))
    desk, host = gateway_desk(cluster, history.sites[0]), PacedHost(cluster, new, 0, tmp_path)
    desk.follow(history, judged)
    desk.lead(1, 10)
    desk.era, host._history = Era(last=ending(9)), history
    outcome, reason = asks_to_start(desk, host)
    assert outcome == started and (started or "set first_round = 11 " in reason)


@pytest.mark.parametrize(("judged", "started"), [(1, True), (0, False)])
@pytest.mark.parametrize(
    ("setting", "values"),
    [
        ('start_time = "2027-01-03 00:00"\ntime_zone = "{}"', ("UTC", "America/New_York")),
        ('date_order = "{}"', ("mdy", "dmy")),
        ('time_format = "{}/%Y %H:%M:%S"', ("%m/%d", "%d/%m")),
    ],
)
def test_nor_for_another_revised_setting_that_moves_the_dates(tmp_path, setting, values, judged, started):
    def read_by(value):
        folder = series(
            tmp_path / f"{values.index(value)}/site", range(99), dated="zone" not in setting
        ).folder
        readings, toml = folder / "readings.csv", folder / "site.toml"
        readings.write_text(readings.read_text().replace("2027-03-01", "01/03/2027"))
        toml.write_text(f"{toml.read_text()}\n{setting.format(value)}")
        return load_site(folder)

    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    old, new = map(read_by, values)
    history = History.begin(new, Revision(0, old.files)).then(Revision(1, new.files))
    desk, host = gateway_desk(cluster, history.sites[0]), PacedHost(cluster, new, 0, tmp_path)
    desk.follow(history, judged)
    desk.lead(1, 10)
    desk.era, host._history = Era(last=(9, round(1000 * old.time_of(9).timestamp()))), history
    outcome, reason = asks_to_start(desk, host)
    assert outcome == started and (started or "set first_round = 11 " in reason)


@known_issue("a log of 0.2.0 has no specimen, and a clock's times say nothing of the file")
def test_no_host_starts_on_a_next_download_though_a_clock_has_dated_the_log_of_0_2_0(tmp_path):
    site = series(tmp_path / "b/site", range(90, 120))
    assert not by_hand(tmp_path, site, None, 10, last=ending(9000, 7123))[0]


@pytest.mark.parametrize("dated", [True, False])
@pytest.mark.parametrize(("records", "heard"), [(range(30), True), (range(5, 25), False)])
def test_neighbours_know_another_download_by_its_readings_too(tmp_path, records, heard, dated):
    """A station can only drop that one, whose sensors would then report through this one's gateway."""
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    own, other = (
        PacedHost(cluster, series(tmp_path / f"{index}/site", each, dated=dated), index, tmp_path)
        for index, each in enumerate([range(20), records])
    )
    other._endpoint = SimpleNamespace(send=lambda _, plays: own._meet(1, plays))
    other._tell_neighbours([0])
    assert own._admits(1, SimpleNamespace(frames=[(0,)])) == heard


def test_a_station_asks_a_running_host_for_its_specimen_until_it_has_it(tmp_path):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    desk, site = without_readings(tmp_path, cluster), series(tmp_path / "b/site", range(20))
    host = PacedHost(cluster, site, 0, tmp_path)
    for now_s, specimen in enumerate([None, Specimen.of(site)]):
        desk.receive(0, host._stamped(HostToStation(0, specimen=specimen)), now_s)
        assert desk.drain(now_s)[0][0][1].wants_specimen == (specimen is None) and desk.playing == specimen


@pytest.mark.parametrize(("day", "heard"), [(1, True), (2, False)])
def test_a_host_hears_no_radio_of_a_neighbour_on_another_download(tmp_path, day, heard):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    host, other = (
        PacedHost(cluster, download(tmp_path / f"{index}/site", each, 9), index, tmp_path)
        for index, each in enumerate((1, day))
    )
    other._endpoint = SimpleNamespace(send=lambda _, plays: host._meet(1, plays))
    other._tell_neighbours([0])
    assert host._admits(1, SimpleNamespace(frames=[(0,)])) == heard


def test_the_advice_repeats_no_record_of_an_overlap_that_is_dated_a_second_later(tmp_path):
    played = Specimen.of(series(tmp_path / "old/site", range(30)))
    file = Specimen.of(series(tmp_path / "b/site", range(10, 200)))
    file = structs.replace(file, dated_by="otherwise", start=file.start + timedelta(seconds=1))
    assert due_round(played, file, 30) == 10


@pytest.mark.parametrize("settings", ['time_zone = "+01:00"', 'time_zone = "-01:00"', "start_time"])
def test_the_advice_repeats_no_record_of_an_overlap_that_is_dated_otherwise(tmp_path, settings):
    dated, times = "zone" in settings, [f'start_time = "2027-03-01T0{hour}:00Z"' for hour in (5, 4)]
    old, new = ("", settings) if dated else times
    played = Specimen.of(series(tmp_path / "old/site", range(30), old, dated))
    started, reason = by_hand(
        tmp_path, series(tmp_path / "b/site", range(10, 200), new, dated), played, 30, new
    )
    assert not started and "set first_round = 10 " in reason


def test_no_host_starts_on_a_next_download_under_the_last_one_s_start_time(tmp_path):
    settings = 'start_time = "2027-03-01T00:00Z"'
    played = Specimen.of(series(tmp_path / "old/site", range(20), settings, dated=False))
    site = series(tmp_path / "b/site", range(24, 60), settings, dated=False)
    started, reason = by_hand(tmp_path, site, played, 20, settings)
    assert not started and "oddspan revise" in reason
    assert by_hand(tmp_path, site, played, 20, settings, placed=placed_at(site, 0))[0]
    longer = series(tmp_path / "c/site", range(60), settings, dated=False, mended=3)
    assert by_hand(tmp_path, longer, played, 20, settings)[0]


def test_the_placed_that_is_advised_for_mended_values_does_not_vouch_for_the_next_download(tmp_path):
    settings = 'start_time = "2027-03-01T00:00Z"'
    old, mended, new = (
        series(tmp_path / f"{n}/site", range(n, n + 30), settings, dated=False) for n in (0, 100, 200)
    )
    placed = by_hand(tmp_path, mended, Specimen.of(old), 20, settings)[1].split('"')[1]
    assert by_hand(tmp_path, mended, Specimen.of(old), 20, settings, placed=placed)[0]
    assert not by_hand(tmp_path, new, Specimen.of(mended), 25, settings, placed=placed)[0]


def test_no_host_starts_where_a_corrected_zone_closes_a_gap_that_the_log_has_passed(tmp_path):
    """The clocks of Berlin are put forward at that record's time."""
    change, settings = 27 * 2880 + 240, 'time_zone = "Europe/Berlin"'
    records = [*range(change - 40, change), *range(change + 120, change + 400)]
    played, site = (
        Specimen.of(series(tmp_path / "old/site", records)),
        series(tmp_path / "b/site", records, settings),
    )
    started, reason = by_hand(tmp_path, site, played, 165, settings)
    assert not started and "set first_round = 120 " in reason
    assert by_hand(tmp_path, site, played, 30, settings)[0]
