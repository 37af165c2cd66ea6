"""Holding a readings file against a log that has no bookmarks, as that of an earlier release."""

from datetime import datetime

import numpy as np
from msgspec import Struct, msgpack

from oddspan.log.decision import Decision
from oddspan.log.values import values_of
from oddspan.net.downloads import Unmarked
from oddspan.site.dating import Dating
from oddspan.site.history import History
from oddspan.site.model import Readings, Site, to_steps


class _Sample(Struct, array_like=True, tag="specimen"):
    """Some values of a file that 0.3.0 played."""

    first_round: int
    length: int
    start: datetime | None
    interval_s: float
    dated_by: str
    records: list[int]
    sensors: list[int]
    values: bytes


def former_place(log: Unmarked) -> int:
    """The `first_round` of the file that it played last."""
    return msgpack.decode(log.sample, type=_Sample).first_round if log.sample else 0


def last_time_ms(log: Unmarked) -> int | None:
    return Decision.decode(log.rounds[0], explained=False).time_ms


def contradicts(log: Unmarked, history: History, first_round: int) -> bool:
    """Whether the log has a time or a value that the file would not have given it from that place."""
    rounds = [Decision.decode(body, explained=False) for body in log.rounds]
    last, site = rounds[0], history.site
    assert site.recording
    if last.round - first_round >= site.recording.contents(site.reads_by).rounds:
        return True
    time = Dating(first_round, site.file_dating.start, site.file_dating.interval_s).time_of(last.round)
    if time and last.time_ms not in (None, round(1000 * time.timestamp())):
        return True
    if any(_round_differs(each, history, each.round - first_round) for each in rounds):
        return True
    return bool(log.sample) and _sample_differs(msgpack.decode(log.sample, type=_Sample), site, last.round)


def _reader(site: Site, roster: Site, sensors: list[int]) -> Readings:
    assert site.recording and roster.gauges
    return site.recording.values(roster.gauges.read_by(site.reads_by), [roster.names[n] for n in sensors])


def _round_differs(decision: Decision, history: History, record: int) -> bool:
    saved, then = values_of(decision), history.sites[min(decision.revision, history.site.revision)]
    if not saved or record < 0:
        return False
    if not then.gauges:
        return True
    sensors = list(saved)
    values = _reader(history.site, then, sensors)(record)
    steps = to_steps(values, then.zeros(sensors), then.resolutions(sensors))
    return not np.array_equal(steps, [each.value for each in saved.values()])


def _sample_differs(sample: _Sample, site: Site, last_round: int) -> bool:
    saved = np.frombuffer(sample.values, "<f8").reshape(len(sample.records), len(sample.sensors))
    read, in_use = _reader(site, site, sample.sensors), site.in_use(sample.sensors)
    for record, values in zip(sample.records, saved, strict=True):
        known = in_use & ~np.isnan(values)
        if sample.first_round + record <= last_round and (read(record) != values)[known].any():
            return True
    return False
