"""Late verdicts, as clients and exports get them."""

import csv

import pytest
from msgspec import structs

from harness.web.fake import decide, served
from harness.web.helpers import get, small_site
from oddspan.cli import client
from oddspan.errors import UserError
from oddspan.log.decision import LACKS_REVISION, Withheld, refused
from oddspan.log.values import Value
from oddspan.results import Results

DAY_MS = 86_400_000


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path) as cluster:
        for tick in range(7, 10):
            cluster.save()
            cluster.save_note(b"another note")
            verdict = decide(cluster.site, tick, outliers={6: (4026, 1632)}, unreached=[(8, 10)])
            cluster.save_late(structs.replace(verdict, clock=55, time_ms=tick * DAY_MS))
        yield cluster


def test_late_verdicts_are_served_in_pages_in_the_form_of_rounds(cluster):
    (url,) = cluster.urls
    late = get(f"{url}/api/late")
    assert [(each["round"], each["clock"], each["tick"]) for each in late] == [
        (0, 55, 7),
        (1, 55, 8),
        (2, 55, 9),
    ]
    assert late[0].keys() == get(f"{url}/api/rounds/0").keys()
    assert (late[0]["time"], late[0]["unreached"]) == ("1970-01-08T00:00:00Z", ["S8", "S9"])
    assert late[0]["channels"]["strain"]["top"] == [{"sensor": "S6", "value": 402.6, "distance": 163.2}]
    assert get(f"{url}/api/late?after=0&limit=1") == late[1:2]
    assert get(f"{url}/api/late?after=2") == get(f"{url}/api/late?after={10**30}") == []
    assert get(f"{url}/api/status")["late"] == 3


def test_a_late_verdict_under_a_lost_revision_says_why_it_shows_no_readings(cluster):
    held = Withheld(b"", decide(cluster.site, 10).encode())
    cluster.save_late(structs.replace(refused(10, LACKS_REVISION), withheld=held))
    (late,) = get(f"{cluster.urls[0]}/api/late?after=2")
    assert late["status"] == "refused" and "a revision that was lost in a restore" in late["reason"]


def test_results_choose_late_verdicts_by_their_times(cluster):
    results = Results(cluster.urls[0])
    assert [each.tick for each in results.late()] == [7, 8, 9]
    assert [each.tick for each in results.late("1970-01-09", "1970-01-09")] == [8]


def test_an_export_tells_of_late_verdicts_and_writes_them_on_request(cluster, tmp_path_factory, capsys):
    out = tmp_path_factory.mktemp("export") / "late.csv"
    client.export(cluster.urls[0], out)
    assert "--late" in capsys.readouterr().err
    client.export(cluster.urls[0], out, client.TableName.rounds, late=True)
    rows = list(csv.DictReader(out.read_text("utf-8-sig").splitlines()))
    assert [(row["clock"], row["tick"], row["outliers"]) for row in rows] == [
        ("55", tick, "1") for tick in "789"
    ]
    with pytest.raises(UserError, match="--from"):
        client.export(cluster.urls[0], out, late=True, first=1)


def test_the_values_of_late_verdicts_are_exported(cluster, tmp_path_factory):
    verdict = decide(cluster.site, 10, values=[Value(4, 1234, None)])
    cluster.save_late(structs.replace(verdict, clock=55, time_ms=10 * DAY_MS))
    out, where = tmp_path_factory.mktemp("export") / "late.csv", cluster.urls[0]
    client.export(where, out, client.TableName.values, late=True, start="1970-01-10")
    rows = list(csv.DictReader(out.read_text("utf-8-sig").splitlines()))
    assert [(row["time"][:10], row["sensor"], row["value"], row["values_are"]) for row in rows] == [
        ("1970-01-10", "S6", "402.6", "raw"),
        ("1970-01-11", "S4", "123.4", "raw"),
    ]


def test_a_reading_that_several_late_verdicts_hold_is_exported_once(cluster, tmp_path_factory):
    first = Value(4, 1234, None)
    for day, more in (20, []), (21, []), (20, [Value(5, 7, None)]), (20, [Value(5, 8, None)]):
        verdict = decide(cluster.site, day, values=[first, *more])
        cluster.save_late(structs.replace(verdict, clock=55, time_ms=day * DAY_MS))
    out = tmp_path_factory.mktemp("export") / "late.csv"
    client.export(cluster.urls[0], out, client.TableName.values, late=True, start="1970-01-21")
    rows = [row for row in csv.DictReader(out.read_text("utf-8-sig").splitlines()) if row["sensor"] != "S6"]
    assert [(row["time"][8:10], row["sensor"], row["value"]) for row in rows] == [
        ("21", "S4", "123.4"),
        ("22", "S4", "123.4"),
        ("21", "S5", "0.07"),
        ("21", "S5", "0.08"),
    ]
