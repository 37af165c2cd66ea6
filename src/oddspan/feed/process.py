"""The feed's process. Each step moves records as far as they can go.

    files.py, mqtt.py    take what has come into the spool, whether or not any station is up
    queues.py, tails.py  choose a slice of it, the live records first
    pieces.py            reads that by the site's declarations, which the stations tell
    cells.py, rounds.py  put the records on rounds, and have `judge.py` judge those
    link.py              hands the verdicts to the stations, until they are saved
    audit.py             asks what the log covers, if the spool is new or the log has been restored
    recovery.py          stops the judging while the log lacks revisions that the feed has

A feed keeps no radio clock. Its rounds go by the records' own times, so a stop of the feed or of the stations
only delays them. See journal/feed.md.
"""

import asyncio
import gc
import logging
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.feed import audit, queues
from oddspan.feed.ahead import AHEAD_US
from oddspan.feed.files import POLL_S, FileSources
from oddspan.feed.held import Held, Stage
from oddspan.feed.link import FeedLink
from oddspan.feed.mqtt import MqttSource, mqtt_sources
from oddspan.feed.notices import Notices
from oddspan.feed.pieces import PieceReader
from oddspan.feed.recall import Recalls
from oddspan.feed.recovery import RevisionCopy
from oddspan.feed.rounds import Rounds, Unread
from oddspan.feed.sources import FeedOptions, Wiring, require_feedable
from oddspan.feed.spool import FILE, FeedSpool, Layer
from oddspan.feed.tails import Tails
from oddspan.feed.thermometers import LentTemperatures
from oddspan.net.config import Cluster
from oddspan.protocol.messages import StationToGateway
from oddspan.protocol.names import Names
from oddspan.readings.times import SECOND_US, as_datetime, as_us
from oddspan.runtime.files import exclusive
from oddspan.runtime.process import run_process
from oddspan.runtime.steady import boot_id, steady_s
from oddspan.settings.schema import Declaration
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.site.model import Site

log = logging.getLogger(__name__)

_DAMAGED: Final = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB
RETRY_S: Final = 5.0
ALONE_S: Final = 10.0
"""It says so once it has been without a station for so long."""
STEP_S: Final = 60.0
"""A clock that gains or loses so much at once has been set."""
COPYING_SHARE: Final = 0.25
"""Of a slice, while a file is copied into the spool. Its live records lie at its end."""
_COLLECT_OBJECTS: Final = 700
"""Python's own, which the command raises for its imports. A feed runs for months, and has large buffers."""


def _uptime() -> tuple[str, float]:
    return boot_id(), steady_s()


@contextmanager
def _uncollected() -> Iterator[None]:
    """A slice's objects all live until its end, and to search them for garbage takes a fifth of its time."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


class Feed:
    """From the sources to the outbox. Times are Unix seconds."""

    def __init__(
        self,
        options: FeedOptions,
        site: Site,
        spool: FeedSpool,
        wake: Callable[[], None],
        uptime: Callable[[], tuple[str, float]] = _uptime,
    ) -> None:
        self.notices, self._spool, self._uptime = Notices(), spool, uptime
        self._held, self._options = Held(spool, self.notices), options
        self._folder, self._wake = site.folder, wake
        self._passwords = options.passwords(site.settings.sources)
        declared = spool.recall("sources", tuple[Declaration, ...])
        self._wiring = Wiring(options, site.settings.sources if declared is None else declared, site.folder)
        """By the last revision that it has heard of. It gathers whether or not any station is up."""
        self._files = FileSources(self._wiring, spool, self.notices)
        with spool.transaction():
            if since := options.since_time:
                spool.state.since_us = None
                self._held.forget_before(as_us(since))
                spool.db.execute("DELETE FROM ahead WHERE time_us < ?", (as_us(since),))
            spool.since_us = as_us(since) if since else spool.state.since_us or 0
        self._brokers: list[MqttSource] = []
        self._topics: object = None
        self._resubscribe()
        self._digest = self._vouched = b""
        self._booted_s: float | None = None
        """When this machine started, by its clock. That changes only if the clock is set."""
        self._station_s: float | None = None
        self._heard_s = 0.0
        """When it last heard of the revisions, by the later of its own clock and the station's."""
        self._last_late = b""
        with spool.transaction():
            self._revisions = RevisionCopy(spool)
        self._is_unwanted = False
        """The log's site has only a mesh, so the feed's rounds have no length yet."""
        self.is_behind = False
        """Held lines are still being read again, though that holds up no round."""
        self._gathering: list[FileSources | MqttSource] = []
        """Those that have more to give at once."""
        self._unread = Unread.NOTHING

    @property
    def _sources(self) -> list[FileSources | MqttSource]:
        return [self._files, *self._brokers]

    @property
    def standstill(self) -> str | None:
        if self._revisions.standstill:
            return self._revisions.standstill
        if self._is_unwanted:
            return None
        if self._spool.state.asks:
            return "the feed is reading the log, which needs a leader"
        if self._digest and self._rounds.is_stalled:
            return "the feed's clock is behind its last round, and it gets no record that it can use"
        return "no record has reached the feed yet" if self._spool.state.phase_us is None else None

    @property
    def recalls(self) -> Recalls | None:
        return self._rounds.recall.wanted if self._digest else None

    @property
    def pins(self) -> list[str]:
        return self._pieces.pins if self._digest else []

    def gather(self, now_s: float, at_once: bool = False) -> bool:
        """From the sources that are due, or `at_once` from all. Returns whether any has more to give."""
        due_s, since_us = time.monotonic(), self._spool.since_us
        waits = f"--from passes over all records until {as_datetime(since_us):%F %T} UTC"
        self.notices.state(self, waits if since_us > now_s * SECOND_US + AHEAD_US else None)
        self._spool.now_us = round(now_s * SECOND_US) if self._is_sure(now_s) else None
        self._spool.boot, uptime_s = self._uptime()
        self._spool.uptime_us = round(uptime_s * SECOND_US)
        if self._topics != self._wiring.subscriptions:
            self._resubscribe()
        self._gathering = [x for x in self._sources if (at_once or due_s >= x.due_s) and x.poll()]
        return bool(self._gathering)

    def _is_sure(self, now_s: float) -> bool:
        """Whether this machine's clock may be right. It is not if it is behind the records that it has."""
        return now_s * SECOND_US + AHEAD_US >= self._spool.state.newest_us

    def _mind_clock(self, now_s: float, station_s: float | None) -> None:
        """What came under a clock that has since been set forward is dated anew, by the machine's uptime.

        That clock may have been right before, so it counts only as far as the station's agrees.
        """
        if station_s and station_s == self._station_s:
            return
        self._station_s, (boot, uptime_s) = station_s, self._uptime()
        booted_s = min(now_s, station_s or now_s) - uptime_s
        with self._spool.transaction():
            if self._booted_s is None or abs(booted_s - self._booted_s) > STEP_S:
                self._date(boot, booted_s)
                self._booted_s = booted_s
            if station_s:
                self._mind_boots(boot, station_s - uptime_s, abs(now_s - station_s) <= STEP_S)

    def _mind_boots(self, boot: str, booted_s: float, clocks_agree: bool) -> None:
        """No uptime spans a reboot, so it keeps when each boot was by the station's clock."""
        kept = self._spool.recall("boots", dict[str, float]) or {}
        if abs(kept.get(boot, 0) - booted_s) > STEP_S or (clocks_agree and len(kept) > 1):
            for earlier in kept.keys() - {boot} if clocks_agree else ():
                self._date(earlier, kept.pop(earlier))
            self._spool.remember("boots", kept | {boot: booted_s})

    def _date(self, boot: str, booted_s: float) -> None:
        sql = "UPDATE pieces SET read_us = uptime_us + ?1 WHERE boot = ?2 AND read_us < uptime_us + ?1 - ?3"
        self._spool.db.execute(sql, (round(booted_s * SECOND_US), boot, SECOND_US))
        self._held.again()

    def follow(self, history: History, voice: StationToGateway, now_s: float) -> bool:
        """Takes the site from the station that it obeys. Returns whether it may read and judge."""
        state, digest = self._spool.state, history.digests[-1]
        self._is_unwanted = history.site.is_fed_side and not history.site.has_sides
        if not (state.log or voice.leads):  # Only a leader knows what the log holds.
            return False
        if self._is_unwanted:
            if state.log:  # A restore may have lost the revision that brought its channels.
                with self._spool.transaction():
                    self._revisions.admits(history, voice.leads)
            return False
        self._mind_clock(now_s, voice.wall_s)
        self._heard_s = max(now_s, voice.wall_s or 0)
        with self._spool.transaction():
            if not state.log:
                state.log, state.last_loss = voice.log, voice.last_loss
                state.asks = (0, 0) if voice.saved else None
            if not self._revisions.admits(history, voice.leads):
                return False
            if was_visited := self._spool.was_visited():
                self._held.recount()
            if digest != self._digest or was_visited:
                self._revise(history, now_s)
            if voice.digest and voice.saved and not (state.asks or self._spool.knows_round(voice.saved[0])):
                audit.begin_outrun(self._spool, self._rounds.cells, voice.saved)
            if voice.leads and voice.digest == digest:
                self._compare(history, voice)
        if voice.receipt and voice.receipt.recalled:
            self._rounds.recall.take(voice.receipt.recalled)
        return not state.asks

    def _revise(self, history: History, now_s: float) -> None:
        if not self._digest:
            self._rounds = Rounds(
                self._spool, self.notices, now_s, self._ways_to_miss, self._has_long_backlog
            )
        self.notices.forget()
        self._digest = history.digests[-1]
        state = self._spool.state
        if state.uncharted:
            state.uncharted, state.intervals, state.reached = None, [], 0
        lacks_intervals = state.head and not state.intervals and history.site.revision
        self._rewire(history.site.settings.sources)
        self._chart(history)
        if lacks_intervals or state.asks:  # 0.4.0 kept none, and those that it was reading have just gone.
            audit.begin(self._spool, state.last_loss)
        self._held.again()

    def _rewire(self, declared: tuple[Declaration, ...]) -> None:
        self._wiring = Wiring(self._options, declared, self._folder)
        self._spool.remember("sources", declared)
        self.notices.state(Wiring, next(filter(None, map(self._wiring.refusal, declared)), None))
        self._files.rewire(self._wiring)

    def _resubscribe(self) -> None:
        for broker in self._brokers:
            broker.close()
            while broker.poll():
                pass
            self.notices.state(broker, None)
        self._topics = self._wiring.subscriptions
        self._brokers = mqtt_sources(self._wiring, self._passwords, self._spool, self.notices, self._wake)

    def _chart(self, history: History) -> None:
        self._rounds.revise(history, self._heard_s)
        intervals = self._rounds.intervals
        # What is a header depends on the declarations, so each backlog is skimmed anew.
        self._tails = Tails(self._spool.db, self._rounds.cells.begin_tail)
        self._lent = LentTemperatures(self._rounds.cells, intervals)
        self._pieces = PieceReader(intervals, self._wiring, self.notices, self._held, self._lacks_warmth)

    def _ways_to_miss(self) -> list[str]:
        """How records may have got lost while it was away."""
        broker = "the broker loses messages if it crashes, or if its queue is full"
        rotation = "if a rotated file has them, give it to the feed by its name"
        return [broker] * bool(self._brokers) + [rotation] * self._files.was_rotated

    def _has_long_backlog(self) -> bool:
        return bool(self._gathering) or self.is_behind or queues.are_long(self._spool.db)

    def _lacks_warmth(self) -> bool:
        return not (self._options.temperatures or self._files.has_temperatures)

    def _compare(self, history: History, voice: StationToGateway) -> None:
        """With a leader's log, which may have lost verdicts or their revisions, or gone on without it."""
        spool, lost = self._spool, voice.last_loss != self._spool.state.last_loss
        if self._vouched != self._digest:
            used = spool.db.execute("SELECT DISTINCT digest FROM outbox")
            self._vouched, lost = self._digest, lost or any(each not in history.digests for (each,) in used)
        missed = False
        if voice.receipt and voice.receipt.last_late not in (b"", self._last_late):
            self._last_late = voice.receipt.last_late
            missed = not (spool.state.asks or spool.knows_late(self._last_late))
        if lost or missed:
            audit.begin(spool, voice.last_loss)
        page = voice.receipt and voice.receipt.page
        if page and (page.asked, page.last_loss) == (spool.state.asks, voice.last_loss):
            audit.take(spool, self._rounds.cells, history, page, voice.saved)
            if not spool.state.asks:
                self._chart(history)

    def read(self, now_s: float) -> bool:
        """A slice. Returns whether more records wait. Held lines are read in small steps, beside new ones."""
        db, is_copying, self._unread = self._spool.db, self._files in self._gathering, Unread.NOTHING
        with _uncollected(), self._spool.transaction():
            self.is_behind = (held := queues.held_portion(db)).has_more
            self._read(held, Stage.AGAIN, now_s)
            is_early = is_copying or self._spool.state.phase_us is None  # The first records time the rounds.
            if tails := [] if is_early else self._tails.pieces(self._pieces.skimmer()):
                self._read(queues.Portion(tails), Stage.NEW, now_s, overtakes=True, is_a_tail=True)
            *unfinished, rest = queues.new_portions(db, COPYING_SHARE if is_copying else 1)
            older, rest = queues.parted(rest, unfinished)
            if older.pieces:
                self._read(older, Stage.NEW, now_s)
            for portion in unfinished:
                self._read(portion, Stage.NEW, now_s)
            sources = {each.piece.source for portion in unfinished for each in portion.pieces}
            overtakes = any(each.piece.source in sources for each in rest.pieces)
            rest = rest._replace(has_more=bool(self._gathering) and not unfinished)
            self._read(rest, Stage.NEW, now_s, overtakes)
            self._tails.forget_read()
            self._rounds.cells.backlogs.save(self._unread != Unread.NOTHING)
        self._held.tell()
        return self._unread != Unread.NOTHING

    def _read(
        self,
        portion: queues.Portion,
        stage: Stage,
        now_s: float,
        overtakes: bool = False,
        is_a_tail: bool = False,
    ) -> None:
        now_us, cells, head = round(now_s * SECOND_US), self._rounds.cells, self._spool.state.head
        records, has_pinned = self._pieces.read(
            portion.pieces, stage, overtakes, is_a_tail, now_us, self._is_sure(now_s)
        )
        for layer, taken, late_s in records:
            values = taken.valued()
            columns = cells.columns[values.sensors]
            if is_a_tail or (stage == Stage.AGAIN and portion.has_more):
                cells.backlogs.pass_over(layer, columns)
            elif stage == Stage.NEW and portion.has_more:
                cells.backlogs.reach(layer, columns, values.times)
            elif stage == Stage.NEW and not overtakes:
                cells.backlogs.end(layer, columns)
            cells.take(layer, taken, now_s, late_s, self._rounds.intervals, is_a_tail)
        for each in (each for each in records if each.layer == Layer.READINGS):
            self._lent.lend(each.taken, now_s)
        if has_pinned:
            self._unread = Unread.TIMELY
        elif portion.has_more and (records or stage == Stage.NEW):
            last_us = max((each.taken.times.max() for each in records), default=0)
            is_late = head is not None and last_us < cells.time_us(head) - cells.round_us // 2
            self._unread = max(self._unread, Unread.LATE if is_late else Unread.TIMELY)

    def judge(self, now_s: float, known: Names, watched: tuple[int, ...], room: int) -> bool:
        """Returns whether it has judged any round."""
        with self._spool.transaction():
            return self._rounds.judge(now_s, known, watched, room, self._unread)

    def stop(self) -> None:
        """Before a `close` that follows no fault."""
        if self._digest:
            with self._spool.transaction():
                self._rounds.close()

    def close(self) -> None:
        for source in self._sources:
            source.close()


def run_feed(cluster: Cluster, folder: Path, options: FeedOptions) -> None:
    async def main() -> None:
        while True:
            try:
                await _serve(cluster, folder, options)
            except sqlite3.OperationalError as error:
                log.error("cannot use %s (%s); trying again", folder / FILE, error)
                await asyncio.sleep(RETRY_S)
            except sqlite3.DatabaseError as error:
                if getattr(error, "sqlite_errorcode", 0) & 0xFF not in _DAMAGED:
                    raise
                cure = "move that folder away, and the feed judges what its sources have and the log lacks"
                raise UserError(f"{folder / FILE} is damaged ({error}); {cure}") from None

    gc.set_threshold(_COLLECT_OBJECTS)
    with exclusive(folder):
        run_process("feed", main)


async def _serve(cluster: Cluster, folder: Path, options: FeedOptions) -> None:
    site, news, loop = load_site(cluster.site, live=True), asyncio.Event(), asyncio.get_running_loop()
    require_feedable(site, cluster.feed)

    def wake() -> None:
        loop.call_soon_threadsafe(news.set)

    with ExitStack() as stack:
        spool = stack.enter_context(closing(FeedSpool(folder)))
        feed = stack.enter_context(closing(Feed(options, site, spool, wake)))
        link, heard_s = FeedLink(cluster, site, spool, news.set), time.monotonic()
        await link.uplink.open()
        try:
            while True:
                news.clear()
                heard_s = time.monotonic() if link.voice else heard_s
                alone = "no station is reached, so the records wait in the spool"
                feed.notices.state(link, alone if time.monotonic() - heard_s > ALONE_S else None)
                if _step(feed, link):
                    wake()
                with suppress(TimeoutError):
                    async with asyncio.timeout(POLL_S):
                        await news.wait()
        except asyncio.CancelledError:
            feed.stop()
            raise
        finally:
            await link.uplink.close()


def _step(feed: Feed, link: FeedLink) -> bool:
    """Returns whether there may be more to do at once."""
    busy, voice = feed.gather(time.time()), link.voice
    if voice and feed.follow(link.history, voice, now_s := time.time()):
        busy |= feed.read(now_s)
        if room := link.room:
            busy = feed.judge(now_s, link.known, voice.receipt.watched if voice.receipt else (), room) or busy
        busy |= feed.is_behind
    link.deliver(feed.standstill, feed.notices.summary, feed.recalls, feed.pins)
    return busy
