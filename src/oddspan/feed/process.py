"""The feed's process. Each step moves records as far as they can go.

    files.py, mqtt.py    take what has come into the spool, whether or not any station is up
    pieces.py            reads it by the site's settings, which the stations tell
    rounds.py            puts the records on rounds, and has `judge.py` judge those
    link.py              hands the verdicts to the stations, until they are saved

A feed keeps no radio clock. Its rounds go by the records' own times, so a stop of the feed or of the stations
only delays them. See journal/feed.md.
"""

import asyncio
import logging
import sqlite3
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.feed.files import POLL_S, FileSource
from oddspan.feed.link import FeedLink
from oddspan.feed.mqtt import MqttSource
from oddspan.feed.notices import Notices
from oddspan.feed.pieces import PieceReader
from oddspan.feed.rounds import Rounds
from oddspan.feed.sources import Broker, FeedOptions, require_feedable
from oddspan.feed.spool import FILE, FeedSpool, Layer
from oddspan.net.config import Cluster
from oddspan.port.messages import StationToGateway
from oddspan.port.names import Names
from oddspan.runtime.files import exclusive
from oddspan.runtime.process import run_process
from oddspan.site.formats.times import SECOND_US, as_us
from oddspan.site.history import History
from oddspan.site.load import load_site

log = logging.getLogger(__name__)

RETRY_S: Final = 5.0
ALONE_S: Final = 10.0
"""It says so once it has been without a station for so long."""


class Feed:
    """From the sources to the outbox. Times are Unix seconds."""

    def __init__(self, options: FeedOptions, spool: FeedSpool, wake: Callable[[], None]) -> None:
        self.notices, self._spool = Notices(), spool
        self._sources: list[FileSource | MqttSource] = []
        for layer, sources in zip(Layer, (options.readings, options.temperatures), strict=True):
            for source in dict.fromkeys(sources):
                if broker := Broker.of(source):
                    self._sources.append(MqttSource(broker, options, layer, spool, self.notices, wake))
                    continue
                self._sources.append(FileSource(path := Path(source), layer, spool, self.notices))
                if path.name.lower() == "readings.csv" and not options.temperatures:
                    beside = path.with_name("temperatures.csv")
                    self._sources.append(FileSource(beside, Layer.TEMPERATURES, spool, self.notices, False))
        if since := options.since_time:
            spool.state.since_us = as_us(since)
        self._digest = self._vouched = b""

    @property
    def standstill(self) -> str | None:
        return "no record has reached the feed yet" if self._spool.state.phase_us is None else None

    def gather(self, at_once: bool = False) -> bool:
        """From the sources that are due, or `at_once` from all. Returns whether any has more to give."""
        now_s = time.monotonic()
        return any([source.poll() for source in self._sources if at_once or now_s >= source.due_s])

    def follow(self, history: History, voice: StationToGateway, now_s: float) -> bool:
        """Takes the site from the station that it obeys. Returns whether it may read and judge."""
        spool, digest = self._spool, history.digests[-1]
        if not (spool.state.log or self._join(voice, history)):
            return False
        if not self._digest:
            self._rounds = Rounds(spool, self.notices, now_s)
        if digest != self._digest:
            self.notices.forget()
            self._digest, self._pieces = digest, PieceReader(spool, history.site, self.notices)
            self._rounds.revise(history.site, digest)
        if voice.leads and voice.digest == digest != self._vouched:
            self._vouched = digest
            with spool.transaction():
                self._rounds.judge_again(history.digests)
        if voice.leads:
            state, end_ms = spool.state, voice.saved[1] if voice.saved else 0
            with spool.transaction():
                if voice.last_loss != state.last_loss:
                    self._rounds.reopen_after(1000 * min(end_ms, state.kept_ms or end_ms))
                state.last_loss, state.kept_ms = voice.last_loss, None
        return True

    def _join(self, voice: StationToGateway, history: History) -> bool:
        """A new spool goes on after the log's last round, which only a leader knows."""
        state = self._spool.state
        if voice.leads:
            with self._spool.transaction():
                state.log, state.last_loss = voice.log, voice.last_loss
                if voice.saved and state.since_us is None:
                    state.since_us = 1000 * voice.saved[1] + round(history.site.round_seconds * SECOND_US / 2)
        return voice.leads

    def read(self, now_s: float) -> bool:
        """Returns whether more pieces wait."""
        with self._spool.transaction():
            records, more = self._pieces.read(round(now_s * SECOND_US))
            for layer, taken in records:
                self._rounds.take(layer, taken, now_s)
        return more

    def judge(self, now_s: float, known: Names, watched: tuple[int, ...], room: int) -> bool:
        """Returns whether it has judged any round."""
        with self._spool.transaction():
            return self._rounds.judge(now_s, known, watched, room)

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
                cure = "move that folder away, and the feed goes on after the last saved round"
                raise UserError(f"{folder / FILE} is damaged ({error}); {cure}") from None

    with exclusive(folder):
        run_process("feed", main)


async def _serve(cluster: Cluster, folder: Path, options: FeedOptions) -> None:
    site, news, loop = load_site(cluster.site, live=True), asyncio.Event(), asyncio.get_running_loop()
    require_feedable(site)

    def wake() -> None:
        loop.call_soon_threadsafe(news.set)

    with ExitStack() as stack:
        spool = stack.enter_context(closing(FeedSpool(folder)))
        feed = stack.enter_context(closing(Feed(options, spool, wake)))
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
        finally:
            await link.uplink.close()


def _step(feed: Feed, link: FeedLink) -> bool:
    """Returns whether there may be more to do at once. No round is judged while records wait to be read."""
    busy, voice = feed.gather(), link.voice
    if voice and feed.follow(link.history, voice, now_s := time.time()):
        busy |= feed.read(now_s)
        if not busy and (room := link.room):
            busy = feed.judge(now_s, link.known, voice.receipt.watched if voice.receipt else (), room)
    link.deliver(feed.standstill, feed.notices.summary)
    return busy
