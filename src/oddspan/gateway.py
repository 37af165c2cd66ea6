"""A gateway's end of the gateway port, for programs that have real readings. See docs/gateway-port.md."""

import asyncio
import math
import os
import threading
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final, Self

import numpy as np
from msgspec import structs

from oddspan.detect.query import Query
from oddspan.detect.summary import encode_summary, summarize
from oddspan.errors import UserError
from oddspan.medians.wired import GatewayMedians, TakenRound
from oddspan.net.config import load_cluster
from oddspan.net.transport import Handler, stretch
from oddspan.net.uplink import Uplink
from oddspan.protocol.client import PortClient
from oddspan.protocol.kept import KeptGauges, KeptNames, KeptRevisions
from oddspan.protocol.messages import LEAD_ROUNDS, REPORT_S, GatewayToStation, Saved, StationToGateway
from oddspan.protocol.names import RoundName
from oddspan.protocol.revisions import lent
from oddspan.protocol.wire import Answer, Ask, Finish, roll_of
from oddspan.readings.temperatures import plausible
from oddspan.runtime.steady import steady_s
from oddspan.settings.schema import SLOTS_PER_SECOND
from oddspan.settings.values import baselines, in_range, to_steps
from oddspan.site.due import slow_stretches
from oddspan.site.history import SiteRevision
from oddspan.site.load import load_site
from oddspan.site.model import Site
from oddspan.site.wired import Reports, WiredSensors

__all__ = ["Answer", "Ask", "Finish", "Port", "roll_of", "steady_s"]

FRESH_S: Final = 3 * REPORT_S
"""A reply that is older, as after a pause, would start the gateway in a round that is past."""
PROMPT_S: Final = 2.0
"""A round bears the time of its beginning, so readings that are taken later do not belong to it."""
LEARNERS_PER_ROUND: Final = 100
"""A learner takes up to 3 kB, so a gateway with more saves them less often than every round."""


class Port:
    """Keeps the connections and the slot clock of the gateway in this `row` of the first gateways.csv."""

    def __init__(self, cluster_file: str | os.PathLike[str], row: int = 0) -> None:
        self._cluster = cluster = load_cluster(Path(cluster_file))
        if not 0 <= row < cluster.gateways:
            raise UserError(f"{cluster_file} has gateways = {cluster.gateways}, so no gateway in row {row}")
        self.row = row
        site = load_site(cluster.site, need_readings=False, live=True)
        folder = cluster.folder(cluster.peer_names[row])
        self._names, self._gauges = KeptNames(folder), KeptGauges(folder)
        self._client = PortClient[StationToGateway](site, KeptRevisions(folder), self._names.names)
        self._plan: list[bytes] = []
        """That of the last Finish, if any."""
        self._wired, self._medians = WiredSensors(), GatewayMedians(folder, row)
        self._adopt(self._client.follower.history.site)
        self._zero_s: float | None = None
        """The steady time of slot 0, once a station has told the clock."""
        self._joined_ms = -1
        """When it took that clock."""
        self._leads_ms: dict[str, int] = {}
        """How far at least each station's steady clock is ahead of its own, by the last reply."""
        self._next_round = 0
        self._taken: tuple[int, int] | None = None
        """The clock and tick of the last values that `_wired` has taken."""
        self._reports = Reports([], [])
        self._saved: Saved | None = None
        self._void = False
        """The round that it last yielded was counted by a clock that it has since left."""
        self._news = asyncio.Event()
        self._failure: UserError | None = None
        self._reporting = threading.RLock()
        """Held while the clock or the log changes, as the uplink's thread makes reports too."""

    def _adopt(self, site: Site) -> None:
        self.site = site
        """Under the revision that is in force. It changes only as a round begins."""
        self.sensors = {site.names[sensor]: sensor for span in site.side().roster for sensor in range(*span)}
        """Each sensor's number, by name."""
        self._name_of = {sensor: name for name, sensor in self.sensors.items()}
        self._digest = self._client.follower.history.digests[site.revision]
        self._gateway = site.gateway_in(self.row)
        """Its number. None while the site has no gateway for this row."""
        self._own = set() if self._gateway is None else set(site.members(self._gateway).tolist())
        self._wired.revise(site, np.array(sorted(self._own), np.int64))
        self._slow = self._own & {
            each for start, stop, _ in slow_stretches(site) for each in range(start, stop)
        }
        self._keep_plan([])

    async def __aenter__(self) -> Self:
        handler = Handler(StationToGateway, self._receive, lambda _: self._repeat(), self._forget)
        name = self._cluster.peer_names[self.row]
        folder, slots = self._cluster.folder(name), self.site.round_slots
        self._uplink = Uplink(
            self._cluster, name, folder, slots, handler, lambda: self._report([]), self._fail
        )
        await self._uplink.open()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._uplink.close()
        await asyncio.to_thread(self._medians.close)

    @property
    def clock(self) -> int:
        """The id of the clock that it runs on. With a tick, it names a round."""
        return self._client.clock_id

    @property
    def slot(self) -> int:
        """Counted from the start of that clock's tick 0."""
        return 0 if self._zero_s is None else int((steady_s() - self._zero_s) * SLOTS_PER_SECOND)

    async def rounds(self) -> AsyncIterator[int]:
        """Yields each round's tick as it begins. One that began while the program was busy is left out."""
        while True:
            await asyncio.sleep(0)  # A program that is always late must still hear the stations.
            self._check()
            while self._zero_s is None or self.slot < self._next_round * self.site.round_slots:
                await self._wait(self._next_round)
            round, passed = divmod(self.slot, self.site.round_slots)
            self._next_round = round + 1
            if passed > PROMPT_S * stretch(self._cluster) * SLOTS_PER_SECOND:
                continue
            self._void = False
            if (site := self._client.follower.in_force(round)) is not self.site:
                self._adopt(site)
            with self._reporting:
                self._client.begin(round)
            self._names.keep(self._client.known)
            yield round

    def answer(
        self,
        round: int,
        readings: Mapping[str, float],
        ask: Ask | None = None,
        temperatures: Mapping[str, float] | None = None,
    ) -> Answer:
        """From the round's readings, by sensor name and in their channels' units. NaN is no reading.

        So is a value outside its channel's `range`. A fed name, or one not in the roster, is passed over: a
        revision may retire it, or add it later. A sensor that is left out is unreached, unless the site says
        that it is not due in every round. Then it has no reading. A relay that was heard is given as NaN.

        A sensor that has a `per_kelvin` needs its own of the `temperatures`, in °C, or it has no reading.
        """
        site, queries = self.site, ask.queries if ask else self._plan
        values = {self.sensors[name]: value for name, value in readings.items() if name in self.sensors}
        values = dict.fromkeys(self._slow, np.nan) | values
        heard = np.array(sorted(values.keys() - set(ask.exclude if ask else ())), np.int64)
        valid = in_range(np.array([values[each] for each in heard]), site.channels, site.channels_of(heard))
        _, zeros, per_kelvin, resolutions = site.gauging(heard)
        given = [temperatures.get(site.names[each]) for each in heard.tolist()] if temperatures else None
        celsius = plausible(np.array(given, float))
        steps = to_steps(valid, baselines(zeros, per_kelvin, celsius), resolutions)
        known = ~np.isnan(steps)
        if self._taken is None:  # Only now does it know the revision in force.
            self._wired = WiredSensors(self._gauges.memory(self.sensors))
            self._adopt(site)
        if (self.clock, round) != self._taken:
            self._taken, self._reports = (self.clock, round), self._wired.take(round, heard, valid, celsius)
            began_ms = 1000 * time.time() - (self.slot - round * site.round_slots) * 1000 / SLOTS_PER_SECOND
            warmth, name = np.broadcast_to(celsius, valid.shape), RoundName(self.clock, round)
            self._medians.take(TakenRound(name, int(began_ms), site, self._digest, heard, valid, warmth))
            memory = self._wired.memory
            if round % (1 + len(memory.learners) // LEARNERS_PER_ROUND) == 0:
                self._gauges.keep(memory, self._name_of)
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
            motions=self._reports.motions,
            lines=self._reports.lines,
        )

    def tell(self, answer: Answer) -> None:
        """Send it to every station, and to any that connects soon."""
        if self._void:
            return
        digest = self._digest if answer.revision == self.site.revision else b""
        own = structs.replace(answer, gateway=self._gateway, digest=answer.digest or digest)
        new = [] if self._gateway is None else [own]
        self._client.tell(new, self.slot, self.site.round_slots)
        self._report(new)

    async def hear(self, round: int) -> Ask | Finish | None:
        """The next word on this round from the station that it obeys. None once the round is over."""
        while not self._void and self.slot < (round + 1) * self.site.round_slots:
            words = [word for _, _, word in self._client.take_words() if word.round <= round]
            self._keep_plan([word.plan for word in words if isinstance(word, Finish) and word.plan])
            if timely := [word for word in words if word.round == round]:
                return timely[-1]
            await self._wait(round + 1)
        return None

    def _keep_plan(self, plans: list[bytes]) -> None:
        """The newest that is for the site's channels, though its Finish came after its round."""
        lanes = self.site.lane_count
        self._plan = [plan for plan in [*self._plan, *plans] if len(Query.decode(plan).lanes) == lanes][-1:]

    async def _wait(self, round: int) -> None:
        """For news from a station, or for this round to begin."""
        left_s = (round * self.site.round_slots - self.slot) / SLOTS_PER_SECOND
        with suppress(TimeoutError):
            async with asyncio.timeout(None if self._zero_s is None else left_s):
                await self._news.wait()
        self._news.clear()
        self._check()

    def _fail(self, error: UserError) -> None:
        self._failure = error
        self._news.set()

    def _check(self) -> None:
        if self._failure:
            raise self._failure

    def _repeat(self) -> None:
        with self._reporting:
            self._report(self._client.repeated if self._gateway is not None else [])

    def _report(self, told: list[Answer], revisions: Sequence[SiteRevision] = ()) -> None:
        with self._reporting:
            report = GatewayToStation(self.slot, self._zero_s is not None, told, revisions=[*revisions])
            report.sent_ms = sent_ms = int(1000 * steady_s())
            report.not_before_ms = {station: sent_ms + lead_ms for station, lead_ms in self._leads_ms.items()}
            report.medians = self._medians.due()
            if report.running:
                age_ms = report.slot % self.site.round_slots * 1000 // SLOTS_PER_SECOND
                report.began, report.saved = (age_ms, round(1000 * time.time()) - age_ms), self._saved
            self._uplink.send(self._client.stamped(report, self._client.follower.history))

    def _receive(self, station: str, reply: StationToGateway) -> None:
        with self._reporting:
            if reply.sent_ms is not None:
                self._leads_ms[station] = reply.sent_ms - math.ceil(1000 * steady_s())
            self._take(station, reply)
        self._news.set()

    def _take(self, station: str, reply: StationToGateway) -> None:
        client = self._client
        if not reply.is_of(client.log):
            if not reply.leads:
                return
            client.change_log(reply.log)
            self._leave_clock()
        client.hear(station, reply)
        self._medians.recall(reply)
        if reply.leads:
            self._saved = reply.saved
        if client.follower.take(reply):
            client.repeated = []
        if reply.clock is not None:
            self._follow_clock(station, reply, reply.clock)
        if self._zero_s is not None:
            client.follower.due_by(self._next_round + LEAD_ROUNDS)
        client.keep_revisions()
        if reply.leads and not reply.more:
            self._medians.hear(client.follower.history, reply)
        if (revisions := lent(client.follower.history, reply)) or reply.revisions or reply.kept:
            self._report([], revisions)

    def _follow_clock(self, station: str, reply: StationToGateway, slot: int) -> None:
        client = self._client
        if self._zero_s is None:
            if self._is_fresh(reply) and not client.awaits_revisions:
                if missed := client.missed_revisions():
                    client.follower.take(missed)
                self._join(reply.clock_id, slot)
        elif station == client.voice:
            if reply.clock_id == client.clock_id:
                self._zero_s = min(self._zero_s, steady_s() - slot / SLOTS_PER_SECOND)
            elif self._is_fresh(reply):
                self._leave_clock()
                self._join(reply.clock_id, slot)

    def _is_fresh(self, reply: StationToGateway) -> bool:
        """A station that has yet to hear of the present clock may be about to take it."""
        if reply.echo_ms is None:
            return True
        recent = steady_s() - reply.echo_ms / 1000 <= FRESH_S * stretch(self._cluster)
        return recent and reply.echo_ms > self._joined_ms

    def _join(self, clock_id: int, slot: int) -> None:
        now_s = steady_s()
        self._client.clock_id, self._joined_ms = clock_id, int(1000 * now_s)
        self._zero_s, self._next_round = now_s - slot / SLOTS_PER_SECOND, -(-slot // self.site.round_slots)

    def _leave_clock(self) -> None:
        self._zero_s, self._void = None, True
        self._client.leave_clock()

    def _forget(self, station: str) -> None:
        self._client.drop(station)
        self._news.set()
