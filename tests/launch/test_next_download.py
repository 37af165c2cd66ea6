"""`up` on the same data, after the site's folder has moved on or gone back."""

import re
import shutil
import subprocess
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import chain

import pytest

from harness.deployment import HOST, Deployment
from harness.processes import assert_refused, kill, oddspan, until
from harness.sites import edit_site, random_site, with_cells
from harness.upgrade.archives import unpack
from harness.web.reports import words
from oddspan.errors import UserError
from oddspan.launch.cluster import earlier_cluster
from oddspan.launch.download import answer_for
from oddspan.launch.ports import Ports
from oddspan.launch.up import UpOptions, serving
from oddspan.log.reader import StoreReader
from oddspan.log.revisions import read_history
from oddspan.net.config import load_cluster
from oddspan.protocol.downloads import Stated
from oddspan.sim.host.checkpoint import Checkpoints
from oddspan.site.history import History
from oddspan.site.load import load_site

DAY = datetime(2027, 3, 1, tzinfo=UTC)
NEXT_DAY = DAY + timedelta(days=1)


def times(start, count, every_s=30):
    return [start + timedelta(seconds=every_s * n) for n in range(count)]


def download(site, records, stamp=str, heading="time"):
    """The first sensor stands out, and reads the time of its record."""
    header, rest = ",".join([heading, *site.names[: site.sensors]]), ",1" * (site.sensors - 1)
    rows = (f"\n{stamp(time)},{(time - DAY).total_seconds() + 100_000}{rest}" for time in records)
    (site.folder / "readings.csv").write_text(header + "".join(rows))


def play(processes, site, data, enough, answer=None, more=()):
    """With an `answer`, `up` must first ask, and offer that record."""
    options = ["--no-spare", "--speed", 60, *more]
    if answer is not None:
        with pytest.raises(UserError, match=f"add --from {answer} to this command"):
            serving(load_site(site.folder, lenient=True), data, UpOptions(), print).__enter__()
        options += ["--from", answer]
    launcher, cluster = processes.up(site, data, *options)
    rounds = until(lambda: (saved := processes.rounds(cluster["a"]["url"])) and enough(saved[-1]) and saved)
    launcher.terminate()
    launcher.wait(60)
    return rounds


def date_of(round):
    return datetime.fromisoformat(round["time"])


def is_of(time, round):
    return date_of(round) == time


def judged(site, rounds):
    """The records that were judged, by their values."""
    (channel,) = site.channels
    tops = [each["channels"][channel.name]["top"] for each in rounds if each["status"] == "complete"]
    return [DAY + timedelta(seconds=top[0]["value"] * channel.resolution - 100_000) for top in tops if top]


@pytest.fixture
def site(tmp_path):
    return random_site(tmp_path / "site", "star", 10)


@pytest.fixture
def up_to(tmp_path, processes, site):
    return lambda time, answer=None: play(
        processes, site, tmp_path / "data", lambda last: date_of(last) >= time, answer
    )


def temperatures(site, records, heading="time"):
    rows = (f"\n{record}{',0' * site.sensors}" for record in records)
    (site.folder / "temperatures.csv").write_text(
        ",".join([heading, *site.names[: site.sensors]]) + "".join(rows)
    )
    edit_site(site.folder, site.folder, sensors=with_cells("per_kelvin", **{site.names[0]: 3}))


def test_a_next_download_waits_for_its_temperatures(tmp_path, site, up_to):
    download(site, first := times(DAY, 3))
    temperatures(site, first)
    up_to(first[-1])
    download(site, records := times(first[-1], 4))
    refused = pytest.raises(UserError, match="no temperature for any record that is yet to be played")
    with refused, serving(load_site(site.folder, lenient=True), tmp_path / "data", UpOptions(), print):
        pass
    temperatures(site, records)
    assert judged(site, up_to(records[-1])) == times(DAY, 6)


def test_a_next_download_without_dates_is_not_played_with_the_last_ones_temperatures(
    tmp_path, processes, site
):
    def undated(start):
        download(site, records := times(start, 3), records.index, "round")

    undated(DAY)
    temperatures(site, range(3), "round")
    play(processes, site, tmp_path / "data", lambda last: last["round"] >= 2)
    undated(NEXT_DAY)
    options = UpOptions(from_record="0")
    refused = pytest.raises(UserError, match="temperatures")
    with refused, serving(load_site(site.folder, lenient=True), tmp_path / "data", options, print):
        pass
    path = site.folder / "temperatures.csv"
    path.write_text(path.read_text().replace("0,0\n", "0,1\n"))
    rounds = play(
        processes, site, tmp_path / "data", lambda last: max([DAY, *judged(site, [last])]) > NEXT_DAY, 0
    )
    assert judged(site, rounds)[:5] == times(DAY, 3) + times(NEXT_DAY, 2)


def test_a_grown_file_without_dates_goes_on_once_its_temperatures_have_grown(tmp_path, processes, site):
    download(site, records := times(DAY, 3), records.index, "round")
    temperatures(site, range(3), "round")
    play(processes, site, tmp_path / "data", lambda last: last["round"] >= 2)
    download(site, records := times(DAY, 6), records.index, "round")
    refused = pytest.raises(UserError, match="no temperature for any record that is yet to be played")
    with refused, serving(load_site(site.folder, lenient=True), tmp_path / "data", UpOptions(), print):
        pass
    temperatures(site, range(6), "round")
    assert judged(site, play(processes, site, tmp_path / "data", lambda last: last["round"] >= 5)) == records


def test_a_host_refuses_to_start_on_a_next_download_without_its_temperatures(tmp_path, processes, site):
    download(site, records := times(DAY, 3))
    temperatures(site, records)
    _, cluster = processes.up(site, tmp_path / "data", "--no-spare", "--speed", 60)
    processes.rounds(cluster["a"]["url"], at_least=3)
    kill(cluster["host-0"])
    download(site, times(NEXT_DAY, 3))
    host = subprocess.run(cluster["host-0"]["argv"], capture_output=True, text=True, timeout=120)
    assert_refused(host, "put the next download's temperatures in its place")


def test_a_misspelt_name_in_the_next_download_is_refused_by_up(tmp_path, site, up_to):
    download(site, records := times(DAY, 3))
    up_to(records[-1])
    download(site, times(NEXT_DAY, 6))
    path, told = site.folder / "readings.csv", []
    path.write_text(path.read_text().replace(f",{site.names[1]},", ",Misspelt,"))
    refused = pytest.raises(UserError, match="'Misspelt' is not in sensors")
    with refused, serving(load_site(site.folder, lenient=True), tmp_path / "data", UpOptions(), told.append):
        pass


def test_a_host_refuses_to_start_on_a_file_with_a_misspelt_name(tmp_path, processes, site):
    download(site, times(DAY, 2000))
    _, cluster = processes.up(site, tmp_path / "data", "--no-spare", "--speed", 60)
    processes.rounds(cluster["a"]["url"], at_least=1)
    kill(cluster["host-0"])
    path = site.folder / "readings.csv"
    path.write_text(path.read_text().replace(f",{site.names[1]},", ",Misspelt,"))
    host = subprocess.run(cluster["host-0"]["argv"], capture_output=True, text=True, timeout=120)
    assert_refused(host, "'Misspelt' is not in sensors")


def test_a_host_comes_back_to_its_placed_file_though_that_names_a_lost_revision_s_sensor(
    tmp_path, processes, site
):
    """One gauge is dead, so in a new file that name could be its own, misspelt."""
    path, rows = site.folder / "readings.csv", lambda name: "".join(f"{n},{name},1\n" for n in range(2000))
    path.write_text("round,sensor,value\n" + "".join(map(rows, site.names[1 : site.sensors])))
    _, cluster = processes.up(site, tmp_path / "data", "--no-spare", "--speed", 60, "--hosts", 1)
    processes.rounds(url := cluster["a"]["url"], at_least=1)
    kill(cluster["host-0"])
    path.write_text(path.read_text() + rows("Lost"))
    with subprocess.Popen(cluster["host-0"]["argv"]) as host:
        try:
            goal = len(processes.rounds(url)) + 5
            until(lambda: host.poll() is not None or len(processes.rounds(url)) >= goal)
            assert host.poll() is None
        finally:
            host.kill()


def test_the_next_download_is_played_from_its_first_record(site, up_to):
    """The first is stopped in the middle of a round."""
    download(site, times(DAY, 2000))
    up_to(DAY)
    download(site, records := times(NEXT_DAY, 4))
    rounds = up_to(records[-1])
    assert [date_of(each) for each in rounds[-4:]] == records and judged(site, rounds)[-1] == records[-1]
    assert [*map(date_of, rounds)] == sorted({*map(date_of, rounds)})


@pytest.mark.parametrize(
    "later",
    [
        pytest.param(times(DAY + timedelta(seconds=120), 4), id="follows"),
        pytest.param(times(DAY + timedelta(seconds=60), 6), id="overlaps"),
        pytest.param(times(DAY - timedelta(seconds=90), 11), id="begins earlier"),
        pytest.param(times(DAY, 8), id="appended"),
        pytest.param(times(DAY, 4, 600), id="another interval"),
    ],
)
def test_every_record_of_three_downloads_is_played_once_at_its_time(site, up_to, later):
    records = []
    for each in times(DAY, 4), later, times(NEXT_DAY, 3):
        download(site, each)
        records += [time for time in each if not records or time > records[-1]]
        lacks_the_last_record = each == times(DAY, 4, 600)
        rounds = up_to(each[-1], answer=1 if lacks_the_last_record else None)
    assert [*map(date_of, rounds)] == judged(site, rounds) == records


def test_a_reading_that_two_downloads_put_in_different_rounds_is_judged_once(site, up_to):
    records, path = times(DAY, 17, 10), site.folder / "readings.csv"
    for part in records[:10], records[1:]:
        download(site, part)
        path.write_text(path.read_text().replace(",100100.0,1,", ",,2,"))
        rounds = up_to(part[-1])
    assert [time for time in judged(site, rounds) if time >= DAY] == records[:10:3] + records[13::3]


def test_the_first_new_record_of_a_download_is_judged(site, up_to):
    for count in 2, 4:
        download(site, records := times(DAY, count))
        rounds = up_to(records[-1])
    assert judged(site, rounds) == records


def test_a_deep_mesh_on_several_hosts_is_whole_in_every_round_of_the_next_download(tmp_path, processes):
    site = random_site(tmp_path / "site", "strip", 300)
    for count in 3, 6:
        download(site, records := times(DAY, count))
        launcher, cluster = processes.up(site, tmp_path / "data", "--no-spare", "--speed", 60, "--hosts", 3)
        rounds = processes.rounds(cluster["a"]["url"], at_least=count)
        launcher.terminate()
        launcher.wait(60)
    assert judged(site, rounds) == records


def test_a_host_that_was_stopped_through_a_restore_plays_the_lost_records_again(tmp_path, processes, site):
    download(site, records := times(DAY, 2000))
    cluster = Deployment(tmp_path, processes, site, "ab")
    processes.rounds(cluster.url(), at_least=1)
    assert oddspan("backup", cluster.folder("a"), tmp_path / "backup").returncode == 0
    kept = StoreReader(tmp_path / "backup").head()[1].saved.rounds
    processes.rounds(cluster.url(), at_least=kept + 4)
    cluster.stop(HOST)
    cluster.lose("a", "b")
    shutil.copytree(tmp_path / "backup", cluster.folder("a"))
    cluster.start("a")
    cluster.says("a", "b is silent")
    cluster.do("replace-station", "b", "--accept-loss")
    cluster.start("b")
    until(lambda: all(cluster.status(name).get("saving") for name in "ab"))
    cluster.start(HOST)
    rounds = processes.rounds(cluster.url(), at_least=kept + 4)
    assert judged(site, rounds[kept + 1 : kept + 4]) == records[kept + 1 : kept + 4]


def test_up_holds_its_host_back_until_a_restore_is_done(tmp_path, processes, site):
    download(site, records := times(DAY, 2000))
    data, options = tmp_path / "data", ("--no-spare", "--speed", 60)
    launcher, cluster = processes.up(site, data, *options)
    processes.rounds(cluster["a"]["url"], at_least=1)
    assert oddspan("backup", data / "a", tmp_path / "backup").returncode == 0
    kept = StoreReader(tmp_path / "backup").head()[1].saved.rounds
    processes.rounds(cluster["a"]["url"], at_least=kept + 14)
    launcher.terminate()
    launcher.wait(60)
    for name in "ab":
        shutil.rmtree(data / name)
    shutil.copytree(tmp_path / "backup", data / "a")
    _, cluster = processes.up(site, data, *options)
    kill(cluster["b"])
    assert (
        oddspan("replace-station", "b", "--accept-loss", "--cluster", data / "cluster.toml").returncode == 0
    )
    processes.spawn(cluster["b"]["argv"])
    rounds = processes.rounds(cluster["a"]["url"], at_least=kept + 4)
    assert judged(site, rounds[kept : kept + 4]) == records[kept : kept + 4]


@pytest.mark.parametrize("stopped", [("a", "b", HOST), (HOST,)], ids=["all", "the host"])
def test_a_record_whose_round_was_under_way_at_a_stop_is_judged_after_it(tmp_path, processes, site, stopped):
    """The gateway is dark in round 2, so that the stop comes before any Answer."""
    download(site, records := times(DAY, 6))
    dark = f"round,second,action,a\n2,0,gateway_off,{site.names[site.sensors]}\n"
    (site.folder / "events.csv").write_text(dark)
    cluster = Deployment(tmp_path, processes, site, "ab", speed=5)
    processes.rounds(cluster.url(), at_least=2)
    checkpoints = Checkpoints(cluster.folder(HOST), History.begin(site), "detector")
    until(lambda: (saved := checkpoints.load()) and saved.slot >= 2 * site.round_slots)
    cluster.stop(*stopped)
    (site.folder / "events.csv").unlink()
    download(site, records[1:])
    cluster.start(*stopped)
    assert judged(site, processes.rounds(cluster.url(), at_least=3)[:3]) == records[:3]


def test_a_stations_folder_knows_the_interval_of_each_download(tmp_path, site, up_to):
    for each in times(DAY, 4, 600), times(DAY + timedelta(minutes=40), 6):
        download(site, each)
        up_to(each[-1])
    text = words(tmp_path / "data" / "a", end=DAY + timedelta(minutes=40, seconds=10))
    assert "Availability 100%" in text and "00:00:00 to 2027-03-01 00:40:30" in text


def test_a_run_saves_how_its_readings_date_the_rounds(tmp_path, site):
    download(site, times(DAY, 4, 600))
    assert oddspan("run", site.folder, "--out", tmp_path / "out").returncode == 0
    text = words(tmp_path / "out")
    assert "Availability 100%" in text and "00:40:00" in text


def test_a_download_of_elapsed_times_is_played_from_its_new_start_time(site, up_to):
    toml = (site.folder / "site.toml").read_text()
    for day in DAY, NEXT_DAY:
        download(site, times(day, 4), lambda time, day=day: (time - day).seconds, "time (s)")
        (site.folder / "site.toml").write_text(f'{toml}\n[readings]\nstart_time = "{day}"\n')
        rounds = up_to(times(day, 4)[-1], answer=None if day == DAY else 0)
    assert judged(site, rounds) == times(DAY, 4) + times(NEXT_DAY, 4)


def elapsed(site, records, start):
    download(site, records, lambda time: (time - records[0]).seconds, "time (s)")
    toml = (site.folder / "site.toml").read_text().split("\n[readings]")[0]
    (site.folder / "site.toml").write_text(f'{toml}\n[readings]\nstart_time = "{start}"\n')


def test_a_download_of_elapsed_times_may_overlap_the_log(site, up_to):
    records = times(DAY, 8)
    for part in records[:4], records[3:]:
        elapsed(site, part, part[0])
        rounds = up_to(part[-1])
    assert judged(site, rounds) == records


def test_a_download_that_begins_where_the_first_did_plays_no_record_again(site, up_to):
    records = times(DAY, 16)
    for part, answer in (records[:4], None), (records[6:10], 0), (records, None):
        elapsed(site, part, part[0])
        rounds = up_to(part[-1], answer)
    assert judged(site, rounds) == sorted({*judged(site, rounds)})
    assert judged(site, rounds) == records[:4] + records[6:]
    assert judged(site, rounds) == [date_of(each) for each in rounds if each["status"] == "complete"]


def test_a_start_time_that_comes_back_undoes_no_other_revision(site, up_to):
    records, toml = times(DAY, 16), (site.folder / "site.toml").read_text()
    for part, k in (records[:4], 3), (records[6:10], 2), (records, 3):
        (site.folder / "site.toml").write_text(toml.replace("k = 3", f"k = {k}"))
        elapsed(site, part, part[0])
        rounds = up_to(part[-1], answer=0 if k == 2 else None)
    history = read_history(StoreReader(site.folder.parent / "data" / "a"), load_site(site.folder))
    assert [each.channels[0].k for each in history.sites] == [3, 2, 2]
    assert judged(site, rounds)[-1] == date_of(rounds[-1]) == records[-1]


def test_an_older_download_leaves_no_start_time_behind(site, up_to, tmp_path):
    elapsed(site, records := times(NEXT_DAY, 4), NEXT_DAY)
    up_to(records[-1])
    elapsed(site, times(DAY, 3), DAY)
    assert_refused(oddspan("up", site.folder, "--data", tmp_path / "data"), "--from")
    elapsed(site, records := times(NEXT_DAY, 8), NEXT_DAY)
    rounds = up_to(records[-1])
    assert [*map(date_of, rounds)] == records and judged(site, rounds)[-1] == records[-1]
    assert rounds[-1]["revision"] == 0


def test_a_download_with_dates_may_follow_one_that_needed_a_start_time(site, up_to):
    records, toml = times(DAY, 16), (site.folder / "site.toml").read_text()
    download(site, records[:4])
    up_to(records[3])
    elapsed(site, records[6:9], records[6])
    up_to(records[8], answer=0)
    (site.folder / "site.toml").write_text(toml)
    download(site, records[12:])
    assert judged(site, up_to(records[-1], answer=0)) == records[:4] + records[6:9] + records[12:]


def stating(site, line):
    toml = (site.folder / "site.toml").read_text().split("\n[readings]")[0]
    (site.folder / "site.toml").write_text(f"{toml}\n[readings]\n{line}\n")


def test_a_setting_that_is_deleted_again_does_not_misread_the_next_download(site, up_to):
    first, second = site.names[:2]
    for day, line in enumerate(["", f'headings = {{2 = "{second}", 3 = "{first}"}}', ""]):
        download(site, records := times(DAY + timedelta(days=day), 3))
        stating(site, line)
        rounds = up_to(records[-1])
    (channel,) = rounds[-1]["channels"].values()
    assert channel["top"][0]["sensor"] == first


def test_each_of_three_downloads_may_state_its_own_interval(site, up_to):
    for day, every_s in enumerate([600, 1200, 3600]):
        download(site, records := times(DAY + timedelta(days=day), 3, every_s))
        stating(site, f"interval_seconds = {every_s}")
        rounds = up_to(records[-1])
    assert judged(site, rounds)[-3:] == [*map(date_of, rounds[-3:])] == records


def test_up_does_not_guess_whether_revised_settings_are_for_the_next_download(
    site, up_to, tmp_path, processes
):
    elapsed(site, times(DAY, 2000), DAY)
    launcher, cluster = processes.up(site, tmp_path / "data", "--no-spare", "--speed", 60)
    mended = edit_site(site.folder, tmp_path / "mended", toml={str(DAY): str(DAY + timedelta(hours=1))})
    assert oddspan("revise", mended, "--to", cluster["a"]["url"], "--yes").returncode == 0
    until(
        lambda: any(
            each["revision"] and each["status"] == "complete"
            for each in processes.rounds(cluster["a"]["url"])
        )
    )
    launcher.terminate()
    launcher.wait(60)
    elapsed(site, records := times(NEXT_DAY, 2000), DAY)
    with pytest.raises(UserError, match=r"revision 1 differ in \[readings\] start_time"):
        serving(load_site(site.folder), tmp_path / "data", UpOptions(), print).__enter__()
    elapsed(site, records, NEXT_DAY)
    assert NEXT_DAY in judged(site, up_to(records[2], answer=0))


def test_a_mended_start_time_plays_no_record_again(site, up_to):
    for records, start in (times(DAY, 4), DAY), (times(DAY, 8), NEXT_DAY):
        elapsed(site, records, start)
        file = site.folder / "readings.csv"
        file.write_text(file.read_text(), newline="\n" if start == DAY else "\r\n")
        rounds = up_to(records[-1] + (start - DAY), answer=None if start == DAY else 4)
    assert judged(site, rounds) == records


def test_a_download_that_begins_as_the_last_did_is_played_whole(site, up_to):
    for start, records in (DAY, times(DAY, 4)), (NEXT_DAY, [DAY, *times(DAY + timedelta(hours=1), 5)]):
        elapsed(site, records, start)
        download(site, records, lambda time, records=records: 30 * records.index(time), "time (s)")
        rounds = up_to(times(start, len(records))[-1], answer=None if start == DAY else 0)
    assert judged(site, rounds) == times(DAY, 4) + records


def test_the_log_knows_where_a_download_began_without_the_cluster_file(site, up_to, tmp_path, processes):
    """As after a rebuild from a backup. With its `start_time` deleted too, nothing else could say."""
    toml, later = (site.folder / "site.toml").read_text(), times(NEXT_DAY, 8)
    for records in times(DAY, 4), later[:4]:
        elapsed(site, records, records[0])
        up_to(records[-1], answer=None if records[0] == DAY else 0)
    (tmp_path / "data" / "cluster.toml").unlink()
    elapsed(site, later, NEXT_DAY)
    (site.folder / "site.toml").write_text(toml)
    rounds = play(processes, site, tmp_path / "data", lambda last: last["round"] >= 11, answer=4)
    assert judged(site, rounds) == times(DAY, 4) + later


def test_a_dated_file_that_was_put_there_by_mistake_costs_a_numbered_one_nothing(site, processes, tmp_path):
    records, data = times(DAY, 2000), tmp_path / "data"
    download(site, records[:4])
    play(processes, site, data, lambda last: last["round"] == 3)
    download(site, records[:50], lambda time: time.replace(year=2020))
    play(processes, site, data, bool, answer=50)
    download(site, records, records.index, "round")
    rounds = play(processes, site, data, lambda last: last["round"] >= 7 and last["status"] == "complete", 4)
    assert judged(site, rounds)[-1] == records[rounds[-1]["round"]]


def test_a_new_time_zone_skips_no_record_of_a_later_download(site, up_to):
    toml = (site.folder / "site.toml").read_text()
    for records, hours in (times(DAY, 2), 0), (times(NEXT_DAY, 2), 0), (times(NEXT_DAY, 5), -1):
        download(site, records, lambda time: time.replace(tzinfo=None))
        (site.folder / "site.toml").write_text(f'{toml}\n[readings]\ntime_zone = "{hours:+03}:00"\n')
        rounds = up_to(records[-1] - timedelta(hours=hours), answer=2 if hours else None)
    assert judged(site, rounds) == times(DAY, 2) + records and len(rounds) == 7


@pytest.mark.parametrize("stated_s", [600, 60], ids=["the log's own", "another"])
def test_the_folder_can_state_the_interval_of_a_logger_that_changed_its_rate(site, up_to, stated_s):
    download(site, slow := times(DAY, 3, 600))
    up_to(slow[-1])
    download(site, slow + (fast := times(slow[-1], 21, 60)[1:]))
    with (site.folder / "site.toml").open("a") as file:
        file.write(f"\n[readings]\ninterval_seconds = {stated_s}\n")
    later = [time for time in fast if (time - DAY).seconds % stated_s == 0]
    rounds = up_to(later[-1])
    assert [*map(date_of, rounds)] == slow + later and judged(site, rounds)[-1] == later[-1]


def test_an_older_download_is_not_played_and_costs_the_next_nothing(site, up_to):
    for records, answer in (times(NEXT_DAY, 2), None), (times(DAY, 9), 9), (times(NEXT_DAY, 4), None):
        download(site, records)
        rounds = up_to(records[-1], answer)
    assert [*map(date_of, rounds)] == records and judged(site, rounds)[-1] == records[-1]


def test_a_download_behind_the_latest_played_time_is_asked_about_until_the_log_is_rewound(
    site, tmp_path, processes
):
    files = times(NEXT_DAY, 3), *(times(DAY + timedelta(hours=hour), 3) for hour in range(3))
    for records, answer, more in zip(files, (None, 0, 0, None), ((), (), ["--rewind"], ()), strict=True):
        download(site, records)
        rounds = play(processes, site, tmp_path / "data", partial(is_of, records[-1]), answer, more)
    assert [date_of(each) for each in rounds if each["status"] != "refused"][-1] == files[-1][-1]
    assert sorted({*map(date_of, rounds)} & {*chain(*files)}) == sorted(chain(*files))


def test_the_first_start_on_a_log_without_revisions_plays_another_download_whole(tmp_path, processes):
    site = load_site(unpack("06183f1.tar.xz", tmp_path) / "site")
    download(site, records := times(DAY, 6))
    assert_refused(oddspan("up", site.folder, "--data", tmp_path / "data"), "are new, add --from 0")
    _, cluster = processes.up(site, tmp_path / "data", "--speed", 60, "--from", 0)
    assert "played from their first record" in processes.log.read_text()
    until(lambda: date_of(processes.rounds(cluster["a"]["url"])[-1]) == records[-1])
    assert [*map(date_of, processes.rounds(cluster["a"]["url"])[-6:])] == records


@pytest.mark.parametrize(
    "records",
    [times(NEXT_DAY, 9), times(DAY - timedelta(seconds=90), 16)],
    ids=["later", "begins earlier"],
)
def test_processes_that_are_started_by_hand_skip_and_repeat_no_record_of_the_next_download(
    site, tmp_path, processes, records
):
    download(site, earlier := times(DAY, 4))
    launcher, cluster = processes.up(site, tmp_path / "data", "--no-spare", "--speed", 60)
    url, file = cluster["a"]["url"], tmp_path / "data" / "cluster.toml"
    processes.rounds(url, at_least=4)
    launcher.terminate()
    launcher.wait(60)
    ports = processes.enter_context(Ports())  # The launcher has given up its own.
    file.write_text(re.sub(r"127\.0\.0\.1:\d+", lambda _: str(ports.prefer("127.0.0.1")), file.read_text()))
    url = load_cluster(file).stations[0].local_url
    download(site, records)
    for process in cluster.values():
        processes.spawn(process["argv"])
    until(lambda: (saved := processes.rounds(url)) and date_of(saved[-1]) >= records[-1])
    assert [*map(date_of, processes.rounds(url))] == earlier + [t for t in records if t > earlier[-1]]


def test_hosts_that_are_started_by_hand_ask_about_each_file_without_dates_and_the_answer_works(
    site, tmp_path, processes
):
    """The stations run on. The second answer is the first again, for the same file with a mended value."""
    first, second = times(DAY, 4), times(NEXT_DAY, 8)
    download(site, first, first.index, "round")
    cluster = Deployment(tmp_path, processes, site, "ab")
    processes.rounds(cluster.url(), at_least=4)
    text, mended = cluster.file.read_text(), [*second[:3], DAY, *second[4:]]
    for records, case, answer in (
        (second[:4], "all its records are new", "first_round = 4"),
        (mended, "with other times or values", "first_round = 4 and answer = 1"),
    ):
        cluster.stop(HOST)
        download(site, records, records.index, "round")
        cluster.start(HOST)
        cluster.says("b", f"{case}, set {answer} in the cluster file")
        cluster.stop(HOST)
        cluster.file.write_text("\n".join([*answer.split(" and "), text]))
        cluster.start(HOST)
        rounds = processes.rounds(cluster.url(), at_least=4 + len(records))
    assert judged(site, rounds) == first + second


@pytest.mark.parametrize(
    ("named", "outcome"),
    [
        ("2027-03-01T02:02+01:00", 36),
        ("8", 32),
        ("9", "has only 8 records"),
        ("2027-03-01T01:02", "a time with its offset"),
        ("-1", "counted from 0"),
    ],
)
def test_from_names_a_record_by_its_number_or_by_a_time_with_its_offset(tmp_path, named, outcome):
    site, data = load_site(unpack("06183f1.tar.xz", tmp_path) / "site"), tmp_path / "data"
    download(site, times(DAY + timedelta(hours=1), 8))
    ask = partial(
        answer_for, History.begin(load_site(site.folder)), data, earlier_cluster(data), named, print
    )
    if isinstance(outcome, str):
        with pytest.raises(UserError, match=outcome):
            ask()
    else:
        assert ask() == Stated(first_round=outcome, answer=1)


@pytest.mark.parametrize("release", ["06183f1", "5b05740", "aa77a72", "91df9bd"])
def test_a_log_of_each_release_goes_on_with_its_file_and_asks_about_one_that_lacks_its_start(
    tmp_path, release
):
    folder, data, told = unpack(f"{release}.tar.xz", tmp_path) / "site", tmp_path / "data", []
    if release == "5b05740":
        for table in folder.glob("*.csv"):
            table.write_text(table.read_text("windows-1252"), "utf-8")

    def start():
        site = load_site(folder, lenient=True)
        history = read_history(StoreReader(data / "b"), site) or History.begin(site)
        return answer_for(history, data, earlier_cluster(data), None, told.append)

    assert start() == Stated() and "no bookmark yet" in told[0]
    header, *rows = (folder / "readings.csv").read_text().splitlines()
    moved = (
        f"{row.partition(',')[0]},{later.partition(',')[2]}"
        for row, later in zip(rows, rows[20:], strict=False)
    )
    (folder / "readings.csv").write_text("\n".join([header, *moved, ""]))
    with pytest.raises(UserError, match="add --from 0"):
        start()


def test_up_reads_the_cluster_file_in_which_0_3_0_wrote_placed(tmp_path):
    file = unpack("91df9bd.tar.xz", tmp_path) / "data" / "cluster.toml"
    text = re.sub(r"(?m)^placed = .*\n", "", file.read_text())
    file.write_text(f'placed = "2027-03-01T00:00:00+00:00 in round 0, every 30 s"\n{text}')
    assert earlier_cluster(file.parent).station_names == ["a", "b", "c"]


def test_up_says_that_an_edit_back_is_not_in_force(tmp_path, processes):
    site, data = random_site(tmp_path / "site", "star", 10, rounds=2000), tmp_path / "data"
    play(processes, site, data, bool)
    edit_site(site.folder, site.folder, toml={"k = 3": "k = 2"})
    play(processes, site, data, lambda last: last["revision"])
    assert "stays in force" not in processes.log.read_text()
    edit_site(site.folder, site.folder, toml={"k = 2": "k = 3"})
    play(processes, site, data, bool)
    assert "1 stays in force; to go back, use `oddspan revise`" in processes.log.read_text()
