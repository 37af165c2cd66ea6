"""Holding a readings file against a log that has no bookmarks, as that of an earlier release."""

import math
from datetime import datetime

import numpy as np
from msgspec import Struct, msgpack

from oddspan.log.decision import Decision
from oddspan.log.values import values_of
from oddspan.protocol.downloads import Unmarked
from oddspan.readings.dating import Dating
from oddspan.settings.values import Readings, to_steps
from oddspan.site.history import History
from oddspan.site.model import Site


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


def next_at_another_interval(log: Unmarked, site: Site, rounds: int) -> int | None:
    """The record after so many `rounds`, if the log's sample shows this file played in shorter ones."""
    if not log.sample:
        return None
    assert site.recording
    sample, dating = msgpack.decode(log.sample, type=_Sample), site.file_dating
    if sample.start != dating.start or sample.interval_s >= dating.interval_s:
        return None
    scale, played = sample.interval_s / dating.interval_s, min(rounds - sample.first_round, sample.length)
    record = math.floor((played - 0.5) * scale) + 1
    if not 0 < record <= site.recording.contents(site.reads_by).rounds:
        return None
    return None if _sample_differs(sample, site, rounds - 1, scale) else record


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


def _sample_differs(sample: _Sample, site: Site, last_round: int, scale: float = 1) -> bool:
    """`scale` is the sample's interval over the file's. Records between the file's do not count."""
    saved = np.frombuffer(sample.values, "<f8").reshape(len(sample.records), len(sample.sensors))
    read, in_use = _reader(site, site, sample.sensors), site.in_use(sample.sensors)
    for record, values in zip(sample.records, saved, strict=True):
        known, own = in_use & ~np.isnan(values), round(record * scale)
        is_played, is_kept = sample.first_round + record <= last_round, abs(own / scale - record) < 0.5
        if is_played and is_kept and (read(own) != values)[known].any():
            return True
    return False
