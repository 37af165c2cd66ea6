"""Logs to report on, and a report's text."""

import re
from contextlib import contextmanager
from datetime import timedelta
from html import unescape

from msgspec import msgpack
from msgspec.structs import replace

import oddspan
from harness.web.fake import START, decide
from harness.web.helpers import answered, http
from oddspan.alarms.findings import Started
from oddspan.report.page import report


def save_from(cluster, minute, rounds, released=False, **made_up):
    """Rounds with times of their own, so many minutes after 08:30. Version 0.2.0 saved `released` ones."""
    for number in range(rounds):
        time = START + timedelta(minutes=minute, seconds=30 * number)
        decision = decide(cluster.site, cluster.tip.rounds, **made_up)
        decision = replace(decision, version=3) if released else decision
        cluster.save(replace(decision, time_ms=int(time.timestamp() * 1000)))


@contextmanager
def stopped(cluster):
    """A station finds an earlier version's rounds only at its start, which it notes in the log."""
    cluster.stop(0)
    yield
    cluster.save_note(msgpack.encode(Started("a", 0)))
    cluster.start(0)
    answered(f"{cluster.urls[0]}/api/intervals")


def act(cluster, alarm, comment, verb="acknowledge", **more):
    body = {"alarms": [alarm], "operator": "day shift", "comment": comment, **more}
    http.post(f"{cluster.urls[0]}/api/alarms/{verb}", json=body).raise_for_status()


def words(source, start=None, end=None):
    page = report(oddspan.Results(source.urls[0] if hasattr(source, "urls") else source), start, end)
    return " ".join(unescape(re.sub("<[^>]*>", " ", re.sub("</?bdi>", "", page.split("<body>")[1]))).split())
