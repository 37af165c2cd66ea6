"""`export` and `report` destroy nothing that oddspan reads or keeps."""

import os

import pytest

from oddspan.cli import client
from oddspan.errors import UserError


@pytest.fixture
def kept(tmp_path):
    for name in ["site/site.toml", "site/revisions/3/sensors.csv", "run/meters.csv", "store/log.sqlite"]:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text("kept")
    (tmp_path / "old").mkdir()
    (tmp_path / "old/rounds.jsonl").write_text("")
    (tmp_path / "link.html").symlink_to(tmp_path / "site/site.toml")
    os.mkfifo(tmp_path / "pipe.html")
    return tmp_path


@pytest.mark.parametrize(
    "name",
    [
        "site/events.csv",
        "site/revisions/3/sensors.csv",
        "run/meters.csv",
        "run/rounds.jsonl",
        "old/rounds.jsonl",
        "store/log.sqlite",
        "store/log.sqlite-wal",
        "link.html",
        "pipe.html",
    ],
)
def test_a_file_of_a_site_a_run_or_a_store_is_refused(kept, name):
    with pytest.raises(UserError, match="choose another name"):
        client.export(str(kept / "old"), kept / name, format=client.Format.csv)
    if name.endswith(".html"):
        with pytest.raises(UserError, match="choose another name"):
            client.report(str(kept / "old"), kept / name)


def test_an_export_goes_through_a_link_and_may_lie_beside_a_site(kept):
    (kept / "latest.csv").symlink_to(kept / "site/flags.csv")
    client.export(str(kept / "old"), kept / "latest.csv")
    assert (kept / "latest.csv").is_symlink() and "sensor" in (kept / "site/flags.csv").read_text()
