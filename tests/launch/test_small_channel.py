"""With k + 1 sensors in a channel, one fault would raise an alarm on every one."""

import pytest

from harness.launches import rounds_under
from harness.processes import assert_refused, oddspan
from harness.sites import edit_site, random_site
from oddspan.launch.up import UpOptions, serving
from oddspan.site.history import History

CAUSE = "k = 10 for 11 sensors, so one fault would raise an alarm on every one; set k = 1"


def hangers(folder, k):
    return random_site(folder, "star", 11, rounds=1500, channels={"hangers": {"k": k, "threshold": 20}})


@pytest.mark.parametrize("scripted", [False, True], ids=["from the start", "from a later round"])
@pytest.mark.parametrize(("command", "option"), [("run", "--out"), ("up", "--data")])
def test_no_log_begins_with_such_a_channel(tmp_path, command, option, scripted):
    site = hangers(tmp_path / "site", 1 if scripted else 10)
    if scripted:
        edit_site(site.folder, site.folder / "revisions/5", toml={"k = 1": "k = 10"})
    for _ in range(2):
        assert_refused(oddspan(command, site.folder, option, tmp_path / "made"), CAUSE)


def test_init_makes_no_log_for_such_a_channel(tmp_path):
    (tmp_path / "cluster.toml").write_text(f"""
        site = "{hangers(tmp_path / "site", 10).folder}"
        stations = [
            {{name = "a", address = "127.0.0.1:7001", http = "127.0.0.1:8001"}},
            {{name = "b", address = "127.0.0.1:7002", http = "127.0.0.1:8002"}},
        ]
        hosts = {{addresses = ["127.0.0.1:7003"]}}
    """)
    data = tmp_path / "data"
    assert_refused(
        oddspan("init", "--cluster", tmp_path / "cluster.toml", "--name", "a", "--data", data), CAUSE
    )
    assert not data.exists()


def test_a_log_that_has_one_starts_and_takes_revisions_but_none_brings_it_back(
    tmp_path, processes, monkeypatch
):
    site, data = hangers(tmp_path / "site", 10), tmp_path / "data"
    monkeypatch.setattr(History, "require_sound_k", lambda _: None)  # As an earlier version did.
    with serving(site, data, UpOptions(60), print) as begun:
        before = processes.rounds(begun.stations[0].local_url, at_least=2)

    url = processes.up(site, data, "--speed", 60)[1]["a"]["url"]
    assert processes.rounds(url, at_least=len(before) + 2)[: len(before)] == before
    assert CAUSE in processes.log.read_text()

    def revise(old, new):
        edited = edit_site(site.folder, tmp_path / "edited", toml={old: new})
        return oddspan("revise", edited, "--to", url, "--yes")

    assert "Saved revision 1" in revise("threshold = 20", "threshold = 30").stdout
    assert "Saved revision 2" in revise("k = 10", "k = 1").stdout
    rounds_under(processes, url, 2)
    assert_refused(revise("threshold = 20", "threshold = 40"), CAUSE)
