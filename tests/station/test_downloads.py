"""Hosts and stations that disagree on which readings file is played."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from harness.downloads import Rig, write_download
from harness.sites import edit_site
from oddspan.errors import DecodeError, UserError
from oddspan.log.decision import Decision
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.protocol.downloads import Playing, Stated, Waiting
from oddspan.protocol.hostlink import HostToStation
from oddspan.protocol.revisions import BATCH_REVISIONS
from oddspan.sim.host.download import FilePlacement
from oddspan.sim.host.paced import PacedHost
from oddspan.sim.host.tally import FileTallies
from oddspan.site.history import History, SiteRevision
from oddspan.site.load import load_site
from oddspan.station.downloads import PlacingNotes
from oddspan.station.port_server import PortServer

STATIONS = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
CLUSTER = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10)


def dated(folder, day, records=5, settings=""):
    rows = [(f"2027-03-0{day} 0{hour}:00", 100 * day + hour, 0, 0) for hour in range(records)]
    return write_download(folder, "time", rows, settings)


@pytest.fixture
def rig(tmp_path):
    """Its host has played three of five records."""
    rig = Rig()
    assert rig.place(dated(tmp_path / "played", 1)) is None
    rig.play(range(5), 3)
    rig.settle()
    return rig


def second_host(rig, site):
    """Whether the leader lets it play beside the first."""
    placer, history, download = (
        rig.placers[rig.stations.leader()],
        History.begin(site),
        FilePlacement(site, Stated(), FileTallies()),
    )
    assert not placer.hear(1, download.report(history, {}), 0)
    rig.settle()
    download.seek(history, [placer.end_for(1)])
    return placer.hear(1, download.report(history, {}), 0)


@pytest.mark.parametrize("records", [5, 9])
def test_a_host_joins_the_others_with_their_file_or_a_longer_copy(rig, tmp_path, records):
    assert second_host(rig, dated(tmp_path / "own", 1, records))
    rig.run_until(lambda: all(each.placing.file.records == records for each in rig.placers.values()))
    assert {(each.placing.number, each.placing.file.records) for each in rig.placers.values()} == {
        (1, records)
    }


@pytest.mark.parametrize(
    ("day", "records", "settings"), [(2, 5, ""), (1, 4, ""), (1, 5, 'time_zone = "+01:00"')]
)
def test_a_host_with_another_file_is_refused_while_one_plays_the_last(rig, tmp_path, day, records, settings):
    with pytest.raises(DecodeError, match="restart both on one file"):
        second_host(rig, dated(tmp_path / "own", day, records, settings))


@pytest.mark.parametrize("first", [0, 2], ids=["grown", "next"])
def test_new_records_under_a_misspelt_name_are_never_placed(tmp_path, first):
    def download(name, records):
        site = write_download(tmp_path / name, "round", [(0, 1, 2, 3)])
        rows = (
            f"2027-03-01T00:0{n}:00Z,{each},{n}\n" for n in records for each in ("ABC" if n < 2 else "ABX")
        )
        (site.folder / "readings.csv").write_text("time,sensor,value\n" + "".join(rows))
        return load_site(site.folder, lenient=True)

    (rig := Rig()).place(download("first", range(2)))
    rig.play(range(2), 2)
    with pytest.raises(UserError, match="no revision has a sensor 'X'"):
        rig.place(download("second", range(first, 4)))


def test_hosts_on_downloads_without_dates_are_compared_by_their_readings(tmp_path):
    rig = Rig()
    rig.place(write_download(tmp_path / "first", "round", [(n, n, 0, 0) for n in range(5)]))
    with pytest.raises(DecodeError, match="restart both on one file"):
        second_host(rig, write_download(tmp_path / "own", "round", [(n, n, n // 4, 0) for n in range(5)]))


def test_a_station_dates_rounds_by_the_placing_and_not_by_a_file_of_its_own(rig, tmp_path):
    port_server = PortServer(CLUSTER, own := dated(tmp_path / "own", 2, 9))
    port_server.lead(1, 0)
    port_server.receive(0, HostToStation(5 * own.round_slots, download=Playing(rig.download.placing)), 0)
    assert f"{own.time_of(4):%d %H}" == "01 04" and port_server.standstill == "the readings have ended"


def without_readings(rig, folder):
    """The history of a station whose copy of the site has none, once it has heard the rig's host."""
    dated(folder, 1)
    (folder / "readings.csv").unlink()
    port_server = PortServer(CLUSTER, load_site(folder, need_readings=False))
    port_server.receive(0, HostToStation(5, download=rig.download.report(rig.history, {})), 0)
    return port_server.config.history


def test_a_station_without_the_readings_takes_no_slopes_while_a_host_lacks_temperatures(rig, tmp_path):
    history = without_readings(rig, tmp_path / "own")
    listed = "".join(f"{name},strain,{5 + place},0,0,1\n" for place, name in enumerate("ABC"))
    (sensors := tmp_path / "sensors.csv").write_text(f"sensor,channel,x,y,z,per_kelvin\n{listed}")
    files = history.site.files.replacing({"sensors.csv": sensors})
    with pytest.raises(UserError, match="finds that file only as it starts"):
        history.draft(files)
    (tmp_path / "played/temperatures.csv").write_text("time,A,B,C\n2027-03-01 00:00,0,0,0\n")
    assert rig.place(load_site(tmp_path / "played")) is None
    assert without_readings(rig, tmp_path / "later").draft(files).changes


def test_a_station_without_the_readings_takes_no_interval_but_that_of_the_played_file(rig, tmp_path):
    history = without_readings(rig, tmp_path / "own")

    def stating(seconds):
        edited = dated(tmp_path / str(seconds), 1, settings=f"interval_seconds = {seconds}").folder
        return history.draft(history.site.files.replacing({"site.toml": edited / "site.toml"}))

    assert stating(3600).changes
    with pytest.raises(UserError, match="interval_seconds cannot change"):
        stating(7200)


def test_a_log_that_has_given_up_its_first_placing_still_finds_its_bookmark(rig, monkeypatch):
    reader = rig.stations.machines["a"].replica_node.reader
    bookmark = Decision.decode(reader.rounds(2, 1)[0].body).bookmark
    monkeypatch.setattr(reader, "note", lambda note_id: None)
    notes = PlacingNotes(reader)
    notes.read()
    assert bookmark and notes.end(3).bookmark == bookmark


def test_a_host_gets_no_clock_until_it_has_the_revisions_and_the_placing(rig, tmp_path):
    site = dated(tmp_path / "own", 1)
    edited = edit_site(site.folder, tmp_path / "edited", toml={"top = 3": "top = 2"})
    history = History.begin(site)
    history = history.then(history.draft(site.files.replacing({"site.toml": edited / "site.toml"})))
    port_server, playing = PortServer(CLUSTER, site), Playing(rig.download.placing)
    port_server.follow(history, 1)
    port_server.lead(1, 0)
    port_server.receive(0, HostToStation(5, revision=1, digest=history.digests[1], download=playing), 0)

    def reply_to(revision, download):
        said = {"revision": revision, "digest": history.digests[revision], "download": download}
        port_server.receive(1, HostToStation(0, running=False, **said), 0)
        return dict(port_server.drain(0)[0])[1]

    first = reply_to(0, Waiting())
    assert first.revisions and first.clock is None
    assert reply_to(1, Waiting()).clock is None
    assert reply_to(1, playing).clock == 5


@pytest.mark.parametrize(("term", "clock"), [(None, None), (1, 5)])
def test_a_station_that_lacks_a_host_s_revision_starts_it_only_if_it_conducts(tmp_path, term, clock):
    port_server = PortServer(CLUSTER, dated(tmp_path, 1))
    port_server.lead(term, 0)
    port_server.receive(0, HostToStation(5), 0)
    port_server.receive(1, HostToStation(0, running=False, revision=1, digest=b"later"), 0)
    assert dict(port_server.drain(0)[0])[1].clock == clock


@pytest.mark.parametrize(("placing", "heard"), [(1, True), (2, False)])
def test_a_host_hears_no_radio_of_a_neighbour_on_another_download(rig, tmp_path, placing, heard):
    host, other = (PacedHost(CLUSTER, dated(tmp_path / f"{n}", 1), n, tmp_path) for n in range(2))
    host._download.placing = rig.download.placing
    other._download.placing = structs.replace(rig.download.placing, number=placing)
    other._endpoint = SimpleNamespace(send=lambda _, plays: host._meet(1, plays))
    other._tell_neighbours([0])
    assert host._admits(1, SimpleNamespace(frames=[(0,)])) == heard


def test_a_host_that_missed_the_next_placing_is_stopped_by_the_leader(rig, tmp_path):
    cut_off, history = rig.download, rig.history
    assert rig.place(dated(tmp_path / "next", 2)) is None
    placer = rig.placers[rig.stations.leader()]
    assert not placer.hear(1, cut_off.report(history, {3: 0}), 0)
    rig.settle()
    assert cut_off.is_displaced_by(placer.end_for(1))


def test_a_placing_is_void_if_a_round_was_saved_while_it_was_on_its_way(rig, tmp_path):
    overlapping = write_download(
        tmp_path / "next", "time", [(f"2027-03-01 0{hour}:00", 100 + hour, 0, 0) for hour in range(1, 9)]
    )
    node, held = rig.stations.machines[rig.stations.leader()].replica_node, []
    old_host, submit, node.submit = (rig.history, rig.download), node.submit, lambda *note: held.append(note)
    rig.start_host(overlapping)
    assert rig.run_until(lambda: held)
    (rig.history, rig.download), node.submit = old_host, submit
    rig.play(range(5), 4)
    submit(*held[0])
    assert rig.run_until(lambda: len(rig.stations.notes) == 2)
    assert rig.place(overlapping) is None and rig.download.number == 3
    rig.play(range(1, 9), 8)
    assert rig.played() == list(range(9))


def test_a_log_that_lost_its_placings_in_a_restore_gets_back_the_one_that_is_played(rig, tmp_path):
    assert rig.place(dated(tmp_path / "next", 2)) is None
    restored = Rig()
    restored.history, restored.download = rig.history, rig.download
    assert restored.run_until(
        lambda: [note.id for note in restored.stations.notes] == ["placing-1", "placing-2"]
    )
    restored.settle()
    assert restored.place(dated(tmp_path / "again", 2)) is None
    assert restored.download.placing.place == rig.download.placing.place


def test_a_host_that_names_a_placing_which_no_station_made_is_refused(rig):
    placer, placing = rig.placers[rig.stations.leader()], rig.download.placing
    with pytest.raises(DecodeError, match="no station has made"):
        placer.hear(1, Playing(structs.replace(placing, number=2**31)), 0)
    rig.settle()
    assert ([note.id for note in rig.stations.notes], placer.placing) == (["placing-1"], placing)


def rezoned(rig, tmp_path):
    site = rig.history.local
    edited = edit_site(
        site.folder, tmp_path / "edited", toml={"[readings]": '[readings]\ntime_zone = "+01:00"'}
    )
    return rig.history.then(rig.history.draft(site.files.replacing({"site.toml": edited / "site.toml"})))


def test_a_revised_zone_dates_the_file_anew_in_its_place(rig, tmp_path):
    rig.history = rezoned(rig, tmp_path)
    assert rig.download.follow(rig.history)
    assert rig.run_until(lambda: rig.stations.notes[-1].id == "placing-1-1")
    hours = [(since, dating.time_of(3).hour) for since, dating in rig.placers["c"].placing.file.datings]
    assert hours == [(0, 3), (1, 2)]


def test_a_file_that_was_replaced_before_a_revision_does_not_inherit_the_last_one_s_place(rig, tmp_path):
    path = rig.history.local.folder / "readings.csv"
    path.write_text(path.read_text().replace(",10", ",200"))
    assert not rig.download.follow(rezoned(rig, tmp_path))


def test_a_waiting_host_that_got_its_revisions_from_another_station_is_not_promised_more(tmp_path):
    site = dated(tmp_path / "site", 1)
    history = first = History.begin(site)
    for number in range(1, 2 * BATCH_REVISIONS + 2):
        history = history.then(SiteRevision(number, site.files))
    port_server = PortServer(CLUSTER, site)
    port_server.follow(history, 0)

    def promised_more(known, now_s):
        has = {"revision": known.site.revision, "digest": known.digests[-1]}
        port_server.receive(0, HostToStation(0, running=False, download=Waiting(), **has), now_s)
        return dict(port_server.drain(now_s)[0])[0].more

    assert promised_more(first, 0)
    assert not promised_more(history, 1)


def test_a_next_download_is_placed_after_an_incomplete_last_round_while_a_station_is_dead(rig, tmp_path):
    stations, site = rig.stations, dated(tmp_path / "next", 2)
    stations.kill("c")
    del rig.placers["c"]
    rig.run_until(bool, 10)
    placer = rig.placers[leader := stations.leader()]
    placer.hear(0, rig.download.report(rig.history, {3: 0}), 0)
    stations.decide(leader, placer.marked(Decision(3, "incomplete", "in doubt", 0, 4, [], [], [])))
    rig.start_host(site)
    port_server = PortServer(CLUSTER, site)
    for host in 0, 1:
        port_server.receive(
            host, HostToStation(0, running=False, download=Waiting(), digest=rig.history.digests[-1]), 0
        )
    for name in "ab":
        stations.machines[name].replica_node.set_gateways(port_server.gateways_up)
    rig.run_until(lambda: rig.download.placing, 20)
    assert rig.download.placing
