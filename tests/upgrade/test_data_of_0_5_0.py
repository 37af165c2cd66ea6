"""The data folders, the backup and the feed's spool of ac2b74e7 open whole.

`ac2b74e7.tar.xz` holds a mesh of 40 sensors beside eight fed gauges, whose file began 48 days earlier. The
stations were a, b and d, until c took d's place. The outliers S007 and F04 and the drift of F02 are
acknowledged, F06's passing of `high` is shelved, S021 is new, and S003 is pinned. There is one revision, and
one late verdict. A line is held for a date with two meanings, and a message for the stranger F08.

`served.json` is what that release read from the backup, and `answers.json` what a station answered then.
The latter also has the records: those that were `saved`; those with `unsaved` verdicts, when only a ran; and
those that came when the feed was `alone`. The logger's file and the keys were taken out.
"""

import json

import msgspec
import pytest

import oddspan
from harness import processes as commands
from harness.feeds import Fed
from harness.processes import until
from harness.upgrade.archives import holds, unpack
from oddspan.report.page import report
from oddspan.site.load import load_site


@pytest.fixture
def stored(tmp_path):
    unpack("ac2b74e7.tar.xz", tmp_path)
    (tmp_path / "logger").mkdir()
    return [json.loads((tmp_path / name).read_text()) for name in ("served.json", "answers.json")]


@pytest.mark.parametrize("cached", [True, False])
def test_all_that_ac2b74e7_saved_is_read_with_no_station_running(tmp_path, stored, cached):
    served, answers = stored
    for cache in () if cached else ("derived", "archive", "exceedances"):
        (tmp_path / f"backup/{cache}.sqlite").unlink()
    results = oddspan.Results(tmp_path / "backup")
    for name, old in served.items():
        assert old and holds(json.loads(msgspec.json.encode(list(getattr(results, name)()))), old), name
    assert results.archive().select("sensor", "value").rows() == [
        (each["sensor"], each["value"]) for each in answers["archive"]
    ]
    assert "S021" in report(results)


def test_both_sides_of_ac2b74e7_go_on_with_their_alarms_and_their_unsaved_and_held_records(
    processes, tmp_path, stored
):
    served, old = stored
    site = load_site(tmp_path / "site")
    fed = Fed(processes, site)
    until(lambda: fed.status.get("saving"))
    assert fed.status["stations"] == ["a", "b", "c"]
    alarms = {each["id"]: each for each in fed.get("alarms")["alarms"]}
    for each in old["alarms"]["alarms"]:
        if each["kind"] != "unreached" and not each["shelved"]:
            assert holds(
                alarms[each["id"]], {key: each[key] for key in ("state", "reading", "sensors", "actions")}
            )
    assert holds(fed.get("events", limit=len(served["events"])), served["events"])
    assert holds(fed.get("exceedances"), old["exceedances"])
    assert [each["place"]["name"] for each in fed.get("watched") if each["pin"]] == ["S003"]

    held = commands.oddspan("held", fed.data).stdout
    assert "03/04/2026" in held and "F08" in held
    with (site.folder / "sensors.csv").open("a") as roster:
        roster.write("F08,pier,80,-50,0\n")
    assert commands.oddspan("revise", site.folder, "--to", fed.url, "--yes").returncode == 0
    wanted = {tuple(old["stranger"])} | {
        (time, f"F{gauge:02}", value)
        for records in old["records"].values()
        for time, values in records.items()
        for gauge, value in enumerate(values)
    }

    def judged():
        verdicts = fed.get("fed/values", since_ms=0, limit=1000) + fed.get("late/values", limit=1000)
        return {
            (each["time"], name, value)
            for each in verdicts
            for channel in each["channels"].values()
            for name, value in zip(channel["sensors"], channel["values"], strict=True)
        }

    assert until(lambda: (found := judged()) >= wanted and found) == wanted
    assert all(each in fed.get("archive") for each in old["archive"][:: len(old["archive"]) // 5])
    before = served["rounds"]
    until(lambda: "complete" in [each["status"] for each in processes.rounds(fed.url)[len(before) :]])
    assert holds(processes.rounds(fed.url)[: len(before)], before)
