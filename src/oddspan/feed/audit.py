"""Reading the log, to learn which records it covers. A new or outdated spool does that, as does one of 0.4.0.

So does any after a restore. The feed judges nothing meanwhile. Afterwards it goes on after the log's last
round, and judges all that it has and the log lacks.
"""

from collections.abc import Iterator

import numpy as np

from oddspan.feed.cells import RoundRecords
from oddspan.feed.spool import FeedSpool, RevisionInterval
from oddspan.feed.stored_rounds import packed
from oddspan.protocol.fed import LogEntry, LogPage
from oddspan.protocol.messages import Saved
from oddspan.protocol.names import merged
from oddspan.site.history import History
from oddspan.site.model import within


def begin(spool: FeedSpool, last_loss: int) -> None:
    """Unsaved verdicts are dropped, as they are made again unless the log turns out to have them."""
    for table in "outbox", "late", "clocks", "logged", "logged_late", "logged_under", "logged_blank":
        spool.db.execute(f"DELETE FROM {table}")
    spool.state.asks, spool.state.last_loss = (0, 0), last_loss


def begin_outrun(spool: FeedSpool, cells: RoundRecords, last: Saved) -> None:
    """For an old copy of a spool. Only the log knows the later intervals, and if the clock was set back."""
    state, place = spool.state, _place(cells, last[1])
    state.head, state.reached = None, 0
    state.newest = min(state.newest, place)
    state.newest_us = min(state.newest_us, 1000 * last[1])
    begin(spool, state.last_loss)


def take(spool: FeedSpool, cells: RoundRecords, history: History, page: LogPage, last: Saved | None) -> None:
    """`last` is the log's last round."""
    state, db = spool.state, spool.db
    if last and state.phase_us is None:
        state.phase_us = 1000 * last[1] % cells.round_us
    for entry in *page.rounds, *page.late:
        if entry.time_ms is not None:
            _cover(spool, cells, history, entry, _place(cells, entry.time_ms))
    if not state.reached:  # Otherwise it knows them, also for the rounds that the log has lost.
        (head,) = db.execute("SELECT coalesce(max(origin + tick) + 1, 0) FROM clocks").fetchone()
        state.intervals = _with_intervals(
            state.intervals if page.asked[0] else [], head, cells, history, page
        )
    for entry in {each.name.clock: each for each in page.rounds if each.time_ms}.values():
        spool.note_round(entry.name, _place(cells, entry.time_ms or 0))
    for entry in page.rounds[-1:]:
        # No round may follow it under an earlier revision.
        place, digests = _place(cells, entry.time_ms or 0), [digest for _, digest in state.intervals]
        begun = digests.index(own) + 1 if (own := _digest(history, entry)) in digests else 0
        state.intervals[:begun] = [(min(first, place), x) for first, x in state.intervals[:begun]]
    db.executemany("INSERT OR IGNORE INTO logged_late VALUES (?)", [(each.digest,) for each in page.late])
    late = [(_place(cells, each.time_ms or 0), each.digest) for each in page.late]
    db.executemany("INSERT OR IGNORE INTO late VALUES (?, ?)", late)
    state.asks = page.asked[0] + len(page.rounds), page.asked[1] + len(page.late)
    if not (page.rounds or page.late):
        if last and not state.reached:
            _add_earliest(spool, cells, history)
            _add_inherited(spool, cells, history, _place(cells, last[1]) + 1)
        _end(spool, cells, last)


def _add_earliest(spool: FeedSpool, cells: RoundRecords, history: History) -> None:
    """The intervals before the log's first round, where late verdicts show that there were any."""
    for place, digest in (each for each in spool.state.intervals[:1] if each[1] in history.digests):
        sql = "SELECT min(revision) FROM logged_under WHERE place < ?"
        (first,), own = spool.db.execute(sql, (place,)).fetchone(), history.digests.index(digest)
        if first is not None and first < own:
            later = [*_amid_a_gap(range(1, place), range(first + 1, own + 1), cells, history)]
            spool.state.intervals[:1] = [(0, history.digests[first]), *reversed(later)]


def _add_inherited(spool: FeedSpool, cells: RoundRecords, history: History, head: int) -> None:
    """The last revision interval of 0.4.0, if the log has lost all its rounds."""
    saved_ms, digest = spool.recall("last saved", tuple[int, bytes]) or (0, b"")
    place = cells.place_after(saved_ms)
    earlier = history.digests[: history.digests.index(digest)] if digest in history.digests else ()
    if spool.state.intervals and spool.state.intervals[-1][1] in earlier:
        spool.state.intervals.append((max(place, head), digest))


def _digest(history: History, entry: LogEntry) -> bytes:
    return history.digests[min(entry.revision, history.site.revision)]


def _place(cells: RoundRecords, time_ms: int) -> int:
    return int(cells.timeline.rounds(np.array(1000 * time_ms)))


def _cover(spool: FeedSpool, cells: RoundRecords, history: History, entry: LogEntry, place: int) -> None:
    site = history.sites[min(entry.revision, history.site.revision)]
    covered = site.measures(np.arange(site.sensors)) & (entry.lacking is not None)
    for start, stop in entry.lacking or ():
        covered[start:stop] = False
    spool.db.execute(
        "INSERT INTO logged_under VALUES (?, ?, ?)", (place, site.revision, packed(cells.spread(covered)))
    )
    if entry.no_reading:
        blank = within(np.array(entry.no_reading, np.int64).ravel(), np.arange(site.sensors))
        spool.db.execute("INSERT INTO logged_blank VALUES (?, ?)", (place, packed(cells.spread(blank))))
    if entry.lacking is None:
        return
    (bits,) = spool.db.execute("SELECT covered FROM logged WHERE place = ?", (place,)).fetchone() or (b"",)
    row = place, packed(cells.spread(covered) | cells.unpacked(bits))
    spool.db.execute("REPLACE INTO logged VALUES (?, ?)", row)


def _with_intervals(
    intervals: list[RevisionInterval], head: int, cells: RoundRecords, history: History, page: LogPage
) -> list[RevisionInterval]:
    """`head` follows the rounds before this page. Amid a gap in those, a revision begins by its own time."""
    for entry in (each for each in page.rounds if each.time_ms is not None):
        digest, place = _digest(history, entry), _place(cells, entry.time_ms or 0)
        if not intervals or intervals[-1][1] != digest:
            known = [each for each in intervals[-1:] if each[1] in history.digests and head < place]
            first = history.digests.index(known[0][1]) + 1 if known else len(history.digests)
            numbers = range(first, history.digests.index(digest) + 1)
            begun = [*_amid_a_gap(range(head, place), numbers, cells, history)][::-1] or [(place, digest)]
            intervals = [*(each for each in intervals if each[0] < begun[0][0]), *begun]
        head = place + 1
    return intervals


def _amid_a_gap(
    gap: range, numbers: range, cells: RoundRecords, history: History
) -> Iterator[RevisionInterval]:
    """The last revision first. One without a time begins with the next."""
    place = gap.stop
    for number in reversed(numbers):
        if saved_ms := history.revisions[number].saved_ms:
            place = max(min(cells.place_after(saved_ms), place), gap.start)
        yield place, history.digests[number]


def _end(spool: FeedSpool, cells: RoundRecords, last: Saved | None) -> None:
    state, db = spool.state, spool.db
    state.asks, state.reached, state.head = None, max(state.reached, state.head or 0), None
    if last:
        (state.clock, tick), place = last[0], _place(cells, last[1])
        state.origin, state.head, state.reached = place - tick, place + 1, max(state.reached, place + 1)
        state.known = merged(state.known, [last[0]])
    logged = "coalesce((SELECT covered FROM logged WHERE logged.place = rounds.place), x'')"
    reopened = "CASE WHEN cells IS NOT NULL AND length(covered) THEN touched_s END"
    changes = f"opened_s = coalesce(opened_s, {reopened}), covered = {logged}"
    db.execute(f"UPDATE rounds SET {changes} WHERE covered != {logged}")
    db.execute(
        "INSERT OR IGNORE INTO rounds (place, touched_s, covered) SELECT place, 0, covered FROM logged"
    )
    lost = "FROM blanks WHERE verdict NOT IN (SELECT verdict FROM logged_late)"
    for place, bits in db.execute(f"SELECT place, sensors {lost}").fetchall():
        sql = "UPDATE rounds SET opened_s = touched_s, unheard = ? WHERE place = ? AND cells IS NOT NULL"
        db.execute(sql, (packed(cells.load(place).unheard | cells.unpacked(bits)), place))
    db.execute(f"DELETE {lost} AND length(sensors)")
    told = "SELECT place, sensors FROM logged_blank JOIN rounds USING (place) WHERE length(unheard)"
    for place, bits in db.execute(told).fetchall():
        row = packed(cells.load(place).unheard & ~cells.unpacked(bits)), place
        db.execute("UPDATE rounds SET unheard = ? WHERE place = ?", row)
    unsaved = "came_s IS NULL AND coalesce(verdict, x'') NOT IN (SELECT verdict FROM logged_late)"
    for table in "rivals", "far_peaks":
        db.execute(f"UPDATE {table} SET came_s = 0 WHERE {unsaved}")
    lost = "FROM peak_verdicts WHERE verdict NOT IN (SELECT verdict FROM logged_late)"
    db.execute(f"UPDATE peaks SET came_s = 0, shown = x'' WHERE place IN (SELECT place {lost})")
    db.execute(f"DELETE {lost}")
    mixed = "SELECT place FROM logged_under GROUP BY place HAVING min(revision) < max(revision)"
    db.execute(f"DELETE FROM logged_under WHERE place NOT IN ({mixed})")
    for table in "logged", "logged_late", "logged_blank":
        db.execute(f"DELETE FROM {table}")
