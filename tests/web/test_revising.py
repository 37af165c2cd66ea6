"""Saving and listing revisions, by HTTP and by command."""

import base64
import random
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from typer.testing import CliRunner

import oddspan
from harness.sites import edit_site
from harness.web.fake import served
from harness.web.helpers import get, http, small_site, with_sensor
from oddspan.cli.main import app
from oddspan.errors import UserError
from oddspan.remote import Remote
from oddspan.site.load import load_site

WINTER = {"threshold = 4.0": "threshold = 6.5"}
CHANGE = "channel strain, threshold: from 4 to 6.5"


@pytest.fixture
def cluster(tmp_path):
    with served(small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.save(times=2)
        yield cluster


def edited(tmp_path, name="edited", **edits):
    return edit_site(tmp_path / "site", tmp_path / name, **edits)


def revise(cluster, folder, *options, answer=None):
    arguments = ["revise", str(folder), "--to", cluster.urls[0], *options]
    return CliRunner().invoke(app, arguments, answer, catch_exceptions=False)


def body(folder, **more):
    files = {
        path.name: base64.b64encode(zlib.compress(path.read_bytes())).decode() for path in folder.iterdir()
    }
    return {"folder": "site", "files": files, **more}


def test_revise_shows_the_differences_and_saves_only_on_a_yes(cluster, tmp_path):
    folder = edited(tmp_path, toml=WINTER, **with_sensor("N1"))
    for answer in "n\n", "\n", "":
        declined = revise(cluster, folder, answer=answer)
        assert declined.exit_code == 1
        assert f"  {CHANGE}\n  1 sensor added: N1\n" in declined.stdout
    assert cluster.site.revision == 0
    assert "Saved revision 1" in revise(cluster, folder, "--comment", "Winter", answer="y\n").stdout
    assert "does not differ from revision 1 (Winter)" in revise(cluster, folder, "--yes").stdout
    assert "Saved revision 2" in revise(cluster, tmp_path / "site", "--yes").stdout


def test_revise_warns_of_a_sensor_that_no_link_reaches(cluster, tmp_path):
    folder = edited(tmp_path, sensors=lambda rows: [rows[0] | {"sensor": "N1"}, *rows])
    assert "Note: sensors with no path to a gateway: 40 (N1, " in revise(cluster, folder, answer="n\n").stdout


def test_each_revision_is_listed_with_the_first_round_under_it(cluster, tmp_path):
    url = cluster.urls[1]
    cluster.edit("Winter", toml=WINTER)
    assert [each["round"] for each in get(f"{url}/api/revisions")] == [0, None]
    cluster.save(times=3)
    cluster.edit(toml={"top = 5": "top = 6"})
    cluster.edit(**with_sensor("N1"))
    cluster.save()
    listed = get(f"{url}/api/revisions")
    assert [(each["revision"], each["round"]) for each in listed] == [(0, 0), (1, 2), (2, None), (3, 5)]
    assert (listed[1]["changes"], listed[1]["comment"]) == ([CHANGE], "Winter")
    assert http.get(f"{url}/api/revisions/0/site.toml").content == (tmp_path / "site/site.toml").read_bytes()
    assert [http.get(f"{url}/api/revisions/{n}/site.toml").status_code for n in (-1, 4)] == [404, 404]
    table = oddspan.Results(url).frame("revisions", range(2, 6)).filter(channel="strain")
    rows = table.select("revision", "round", "threshold", "top").rows()
    assert rows == [(1, 2, 6.5, 5), (2, 5, 6.5, 6), (3, 5, 6.5, 6)]  # 2 came into force with 3


def test_of_two_operators_who_compared_with_one_revision_only_one_saves(cluster, tmp_path):
    def save(index):
        folder = edited(tmp_path, f"edit-{index}", toml={"top = 5": f"top = {6 + index}"})
        return http.post(f"{cluster.urls[index]}/api/revisions", json=body(folder, base=0)).status_code

    with ThreadPoolExecutor() as pool:
        statuses = list(pool.map(save, range(2)))
    assert sorted(statuses) == [200, 409]
    assert (cluster.site.revision, cluster.site.channels[0].top) == (1, 6 + statuses.index(200))


def test_revise_does_not_undo_unseen_what_was_saved_while_it_checked(cluster, tmp_path, monkeypatch):
    def preview(*arguments, ask=Remote.preview):
        cluster.edit(toml=WINTER)
        return ask(*arguments)

    monkeypatch.setattr(Remote, "preview", preview)
    with pytest.raises(UserError, match="someone else has saved revision 1"):
        revise(cluster, edited(tmp_path, toml={"top = 5": "top = 6"}), "--yes")
    assert cluster.site.revision == 1


def test_a_revision_that_is_sent_again_is_saved_once(cluster, tmp_path):
    files = load_site(edited(tmp_path, toml=WINTER), need_readings=False).files
    assert [Remote(url).revise(files, 0, "Winter").revision for url in cluster.urls] == [1, 1]
    with pytest.raises(UserError, match="nothing was saved, because someone else has saved revision 1"):
        Remote(cluster.urls[0]).revise(files, 0, "Another operator's")


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({}, "nothing differs"),
        ({"site.toml": base64.b64encode(b"plain").decode()}, "site.toml cannot be unpacked"),
        ({"site.toml": base64.b64encode(zlib.compress(b"k = ")).decode()}, "site.toml is not valid TOML"),
        ({"readings.csv": ""}, "readings.csv"),
    ],
)
def test_unfit_files_are_refused_with_the_cause(cluster, tmp_path, files, cause):
    request = body(edited(tmp_path), base=0)
    request["files"] |= files
    answer = http.post(f"{cluster.urls[0]}/api/revisions", json=request)
    assert (answer.status_code, cluster.site.revision) == (422, 0)
    assert cause in answer.json()["detail"]


def test_a_large_revision_needs_the_token_and_a_saving_cluster(tmp_path):
    token = "0123456789abcdef"
    with served(small_site(tmp_path), tmp_path, token=token) as cluster:
        folder = edited(tmp_path, toml={"top = 5": f"top = 6 # {random.Random(0).randbytes(100_000).hex()}"})
        with pytest.raises(UserError, match="needs its token"):
            revise(cluster, folder, "--yes")
        cluster.saving = False
        url = f"{cluster.urls[0]}/api/revisions?token={token}"
        assert http.post(url, json=body(folder, base=0)).status_code == 503
        cluster.saving = True
        assert "Saved revision 1" in revise(cluster, folder, "--yes", "--token", token).stdout
