"""A part of a station that is stuck shows in its status and metrics, and makes it unfit to lead."""

from harness.web import receiver
from harness.web.fake import FakeBackend, served
from harness.web.helpers import eventually, get, http, small_site
from oddspan.api.watch import StatusWatch
from oddspan.log.database import DamagedRecordError
from oddspan.paging import indexer, stalls, webhook

hook = receiver.hook


def shown(cluster):
    """The stalled parts, once the status, the metrics and the election agree on them."""
    status, metrics = get(f"{cluster.urls[0]}/api/status"), http.get(f"{cluster.urls[0]}/metrics").text
    parts = list(status["stalls"])
    gauges = [line.split('"')[1] for line in metrics.splitlines() if "stalled{" in line and line[-3] == "1"]
    agreed = gauges == parts and cluster.backends[0].fit != bool(parts)
    return parts if agreed and status["warning"] == next(iter(status["stalls"].values()), None) else None


def test_alarms_that_cannot_be_worked_out_are_a_stall_until_they_can(tmp_path, monkeypatch):
    def damaged(*_):
        raise DamagedRecordError("round", 0)

    monkeypatch.setattr(indexer, "RETRY_S", 0.01)
    monkeypatch.setattr(indexer, "STALL_S", 0.05)
    monkeypatch.setattr(indexer, "PATIENCE_S", 0.05)
    monkeypatch.setattr(StatusWatch, "TICK_S", 0.02)
    with served(small_site(tmp_path), tmp_path) as cluster:
        with monkeypatch.context() as patch:
            patch.setattr(FakeBackend, "rounds", damaged)
            cluster.save()
            eventually(lambda: shown(cluster) == ["alarms"])
        eventually(lambda: shown(cluster) == [])


def test_a_failing_webhook_is_a_stall_until_it_accepts_or_has_long_been_left_to_another_leader(
    tmp_path, monkeypatch, request
):
    receiver = request.getfixturevalue("hook")
    monkeypatch.setattr(webhook, "FIRST_RETRY_S", 0.01)
    monkeypatch.setattr(stalls, "FAILING_S", 0.1)
    monkeypatch.setattr(StatusWatch, "TICK_S", 0.02)
    with served(small_site(tmp_path), tmp_path, webhook=receiver.url) as cluster:
        receiver.status = 500
        cluster.save(outliers=[4], times=3)
        eventually(lambda: shown(cluster) == ["webhook"])
        receiver.status = 204
        eventually(lambda: shown(cluster) == [])

        receiver.status = 500
        cluster.save(outliers=[4, 6], times=3)
        eventually(lambda: shown(cluster) == ["webhook"])
        cluster.leader = "b"
        cluster.wake()
        monkeypatch.setattr(stalls, "FORGET_S", 0.5)
        eventually(lambda: shown(cluster) == [])
