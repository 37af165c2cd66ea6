"""A gateway's end of the gateway port, for programs that have real readings. See docs/gateway-port.md."""

import asyncio
import os
import threading
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

import numpy as np
from msgspec import structs

from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary, summarize
from oddspan.errors import UserError
from oddspan.mesh.wire import Answer, Ask, Finish, roll_of
from oddspan.net.config import load_cluster
from oddspan.net.kept import KeptRevisions, KeptRound
from oddspan.net.port import GatewayToStation, Reached, Saved, StationToGateway, to_repeat
from oddspan.net.revisions import Follower, lent
from oddspan.net.transport import Handler
from oddspan.net.uplink import Uplink
from oddspan.site.history import Revision
from oddspan.site.load import load_site
from oddspan.site.model import Site, in_range, to_steps
from oddspan.site.settings import SLOTS_PER_SECOND

__all__ = ["Answer", "Ask", "Finish", "Port", "roll_of"]


class Port:
    """Keeps the connections and the slot clock of the gateway in this `row` of the first gateways.csv."""

    def __init__(self, cluster_file: str | os.PathLike[str], row: int = 0) -> None:
        self._cluster = cluster = load_cluster(Path(cluster_file))
        if not 0 <= row < cluster.gateways:
            raise UserError(f"{cluster_file} has gateways = {cluster.gateways}, so no gateway in row {row}")
        self.row = row
        self._follower = Follower(load_site(cluster.site, need_readings=False, live=True))
        folder = cluster.folder(cluster.peer_names[row])
        self._kept, self._reached = KeptRevisions(folder, len(cluster.stations)), KeptRound(folder)
        self._plan: list[bytes] = []
        """That of the last Finish, if any."""
        self._adopt(self._follower.history.site)
        self._zero_s: float | None = None
        """The monotonic time of slot 0, once a station has told the clock."""
        self._next_round = 0
        self._log = ""
        self._saved: Saved | None = None
        self._finished = 0
        self._void = False
        """The round that it last yielded was counted by a clock that it has since forgotten."""
        self._told: list[Answer] = []
        self._terms: dict[str, int] = {}
        self._words: dict[str, Ask | Finish] = {}
        """The last of each station, until it is heard."""
        self._news = asyncio.Event()
        self._reporting = threading.RLock()
        """Held while the clock or the log changes, as the uplink's thread makes reports too."""

    def _adopt(self, site: Site) -> None:
        self.site = site
        """Under the revision that is in force. It changes only as a round begins."""
        self.sensors = {site.names[sensor]: sensor for span in site.roster for sensor in range(*span)}
        """Each sensor's number, by name."""
        self._digest = self._follower.history.digests[site.revision]
        self._gateway = site.gateway_in(self.row)
        """Its number. None while the site has no gateway for this row."""
        self._own = set() if self._gateway is None else set(site.members(self._gateway).tolist())
        self._plan = [plan for plan in self._plan if len(Query.decode(plan).lanes) == site.lane_count]

    async def __aenter__(self) -> Self:
        handler = Handler(StationToGateway, self._receive, lambda _: self._report(self._told), self._forget)
        name = self._cluster.peer_names[self.row]
        self._uplink = Uplink(self._cluster, name, self.site.round_slots, handler, lambda: self._report([]))
        await self._uplink.open()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._uplink.close()

    @property
    def slot(self) -> int:
        """The slot clock, counted from the start of round 0."""
        return 0 if self._zero_s is None else int((time.monotonic() - self._zero_s) * SLOTS_PER_SECOND)

    async def rounds(self) -> AsyncIterator[int]:
        """Yields each round's number as it begins. One that has passed meanwhile is left out."""
        while True:
            await asyncio.sleep(0)  # A program that is always late must still hear the stations.
            while self._zero_s is None or self.slot < self._next_round * self.site.round_slots:
                await self._wait(self._next_round)
            round = self.slot // self.site.round_slots
            self._next_round, self._void = round + 1, False
            if (site := self._follower.in_force(round)) is not self.site:
                self._adopt(site)
            yield round

    def answer(self, round: int, readings: Mapping[str, float], ask: Ask | None = None) -> Answer:
        """From the round's readings, by sensor name and in their channels' units. NaN is no reading.

        So is a value outside its channel's `range`. A name that is not in the roster is passed over: a
        revision may retire it, or add it later.
        """
        site, queries = self.site, ask.queries if ask else self._plan
        values = {self.sensors[name]: value for name, value in readings.items() if name in self.sensors}
        heard = np.array(sorted(values.keys() - set(ask.exclude if ask else ())), np.int64)
        valid = in_range(np.array([values[each] for each in heard]), site.channels, site.channels_of(heard))
        steps = to_steps(valid, site.zeros(heard), site.resolutions(heard))
        known = ~np.isnan(steps)
        triples = np.column_stack([heard, site.lanes_of(heard), steps])[known].astype(np.int64).tolist()
        decoded = map(Query.decode, queries)
        return Answer(
            gateway=self.row,
            round=round,
            slot=min(self.slot - round * site.round_slots, site.round_slots),
            queries=queries,
            summaries=[encode_summary(query, summarize(query, triples), wired=True) for query in decoded],
            missing=sorted(self._own.difference(heard.tolist())),
            guests=sorted(set(heard.tolist()) - self._own),
            no_reading=heard[~known].tolist(),
            branches=0,
            pass_slots=0,
            revision=site.revision,
            roll=roll_of(heard),
            digest=self._digest,
        )

    def tell(self, answer: Answer) -> None:
        """Send it to every station, and to any that connects soon."""
        if self._void:
            return
        digest = self._digest if answer.revision == self.site.revision else b""
        own = structs.replace(answer, gateway=self._gateway, digest=answer.digest or digest)
        new = [] if self._gateway is None else [own]
        self._told = to_repeat(self._told, new, self.slot, self.site.round_slots) if new else []
        self._report(new)

    async def hear(self, round: int) -> Ask | Finish | None:
        """The next word on this round from the station with the highest term. None once the round is over."""
        while not self._void and self.slot < (round + 1) * self.site.round_slots:
            station = max(self._terms, key=self._terms.__getitem__, default="")
            if (word := self._words.pop(station, None)) and word.round == round:
                if isinstance(word, Finish) and word.plan:
                    self._plan = [word.plan]
                return word
            await self._wait(round + 1)
        return None

    async def _wait(self, round: int) -> None:
        """For news from a station, or for this round to begin."""
        left_s = (round * self.site.round_slots - self.slot) / SLOTS_PER_SECOND
        with suppress(TimeoutError):
            async with asyncio.timeout(None if self._zero_s is None else left_s):
                await self._news.wait()
        self._news.clear()

    def _report(self, told: list[Answer], revisions: Sequence[Revision] = ()) -> None:
        with self._reporting:
            report = GatewayToStation(
                self.slot, self._zero_s is not None, told, log=self._log, revisions=[*revisions]
            )
            history = self._follower.history
            report.revision, report.digest = history.site.revision, history.digests[-1]
            report.last_loss = self._kept.last_loss
            if report.running:
                age_ms = report.slot % self.site.round_slots * 1000 // SLOTS_PER_SECOND
                report.began, report.saved = (age_ms, round(1000 * time.time()) - age_ms), self._saved
                report.finished = self._finished
            else:
                report.reached = self._reached.before
            self._uplink.send(report)

    def _receive(self, station: str, reply: StationToGateway) -> None:
        with self._reporting:
            self._take(station, reply)

    def _take(self, station: str, reply: StationToGateway) -> None:
        if not reply.is_of(self._log):
            if not reply.leads(len(self._cluster.station_names)):
                return
            self._terms.clear()
            self._forget_clock()
        elif reply.afresh and self._obeys(reply) and self.slot > (reply.clock or 0) + self.site.round_slots:
            self._forget_clock()
        self._log = reply.log or self._log
        if reply.leads(len(self._cluster.station_names)):
            finished = (word.round for _, _, word in reply.words if isinstance(word, Finish))
            self._saved, self._finished = reply.saved, max(finished, default=self._finished)
        for _, _, word in reply.words if self._obeys(reply) else ():
            if isinstance(word, Finish) and word.round + 1 == self._next_round:
                now_ms = max(round(1000 * time.time()), reply.saved[1] if reply.saved else 0)
                self._reached.keep(Reached(self._log, reply.last_loss, self._next_round, now_ms))
        if self._follower.take(reply):
            self._told = []
        if self._zero_s is None and reply.clock is not None and not reply.more:
            missed = self._kept.missed(self._log, self._follower.history, [reply])
            self._follower.take(StationToGateway(revisions=missed))
        self._kept.keep(self._log, self._follower.history, [reply])
        if (revisions := lent(self._follower.history, reply)) or reply.revisions or reply.kept:
            self._report([], revisions)
        if reply.clock is not None and (
            not reply.more if self._zero_s is None else reply.clock > self.slot and self._obeys(reply)
        ):
            if self._zero_s is None:
                self._next_round = -(-reply.clock // self.site.round_slots)
            self._zero_s = time.monotonic() - reply.clock / SLOTS_PER_SECOND
        if reply.term is None:
            self._forget(station)
        else:
            self._terms[station] = reply.term
            self._words.update((station, word) for _, _, word in reply.words)
        self._news.set()

    def _obeys(self, reply: StationToGateway) -> bool:
        return reply.term is not None and reply.term >= max(self._terms.values(), default=0)

    def _forget_clock(self) -> None:
        self._zero_s, self._void, self._told, self._finished = None, True, [], 0
        self._reached.before = None
        self._words.clear()
        self._follower.forget_clock()

    def _forget(self, station: str) -> None:
        self._terms.pop(station, None)
        self._words.pop(station, None)
        self._news.set()
