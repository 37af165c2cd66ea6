"""A host that follows the wall clock, and outlives its peers' failures and its own.

It starts in the slot that a station names, as without one it could not know which rounds are past. While no
host runs, simulated time stands still, and so do the sensors' clocks: they go on from their flash, in step.
A host that was down while others ran has missed some time, so its nodes reboot and must find the clock. A
host that has fallen behind, or is late for a start, catches up by simulating, so that its nodes keep their
state. Its neighbours have passed those slots and drop its frames. One that is too far behind for that reboots
at the cluster's clock.

Rounds that a stop of all hosts has left without a verdict are played again, by newly booted nodes. But no
running radio can live a slot twice, and the protocol's exactness rests on that: a parent and its child would
each remember another report of the same round. So a host says nothing to a neighbour until it knows which
frames that neighbour has had from its earlier lives, and its nodes have booted after the last of them.

Plans and schedules outlast a boot, and travel further than to a neighbour. Their names hold their rounds,
and no host can know how far its earlier lives came. So each life draws a number, which goes in those names
too. Only the first life that a new log meets does without, and so sends just what a real mesh would.

It plays the site's revisions as the stations tell them. Its folder gives readings and events, and a first
guess at revision 0. It keeps the later ones, in case the station that next starts it has missed them. A
revision may need the readings copied to a scratch file again. Without room for that, the host plays the
revision that it has, and keeps trying.
"""

import asyncio
import logging
import math
import secrets
import time
from asyncio import CancelledError
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from time import time as wall_s
from typing import Final

from msgspec import structs

from oddspan.errors import DecodeError, UserError
from oddspan.log.calendar import Dated
from oddspan.net.config import Cluster, host_index, host_name
from oddspan.net.transport import beats_of, stretch
from oddspan.protocol.client import PortClient
from oddspan.protocol.downloads import Stated
from oddspan.protocol.hostlink import Heard, HostToStation, Mark, Plays, StationToHost
from oddspan.protocol.kept import KeptRevisions
from oddspan.protocol.medians import MedianBatch
from oddspan.protocol.messages import NEVER, REPORT_S, Words, stage
from oddspan.protocol.radio import LIFE_BITS, SLOTS_PER_SECOND
from oddspan.protocol.revisions import lent
from oddspan.protocol.wire import Finish
from oddspan.readings.cache import NoScratchError
from oddspan.runtime.tasks import background
from oddspan.runtime.trouble import Trouble
from oddspan.sim.border import Border, Crossing
from oddspan.sim.host.checkpoint import Checkpoint, Checkpoints
from oddspan.sim.host.confirmed_medians import ConfirmedMedians
from oddspan.sim.host.download import FilePlacement
from oddspan.sim.host.host import Host
from oddspan.sim.host.marks import Marks
from oddspan.sim.host.pace import Pace, most_lag_slots
from oddspan.sim.host.tally import FileTallies
from oddspan.sim.medians import KeptMedians, salvaged
from oddspan.sim.medium import Medium, WorldChange
from oddspan.sim.share import Share
from oddspan.site.history import SiteRevision
from oddspan.site.model import Site
from oddspan.station.setup import follows_revisions

log = logging.getLogger(__name__)

MEET_S: Final = 3.0
"""How long a starting host waits for its neighbours' connections before it says that it is ready."""
CHECKPOINT_S: Final = 5.0
"""A checkpoint follows the end of a round, but no sooner than this after the last."""
REPLAYED_ROUNDS: Final = 10
"""A start goes back by no more, as the nodes' flash holds dates that would then lie far ahead."""
SCRATCH_RETRY_S: Final = 2.0
SAME_TURN_S: Final = 0.001
"""A report this near its turn has taken it, or a rounding error could make it due again at once."""


def next_turn_s(cluster: Cluster, index: int, running_s: float) -> float:
    """How long until a host's next report. Hosts take turns, as their reports drive the stations' clock."""
    period_s = REPORT_S * beats_of(cluster, index)
    turn_s = period_s * index / len(cluster.host_addresses)
    return SAME_TURN_S + (turn_s - running_s - SAME_TURN_S) % period_s


def draw_life() -> int:
    return 1 + secrets.randbelow(2**LIFE_BITS - 1)


class NewLogError(Exception):
    """The stations have another log or placing than the host has played. It must be made anew."""

    def __init__(self, log: str) -> None:
        self.log = log


class PacedHost(Host):
    _pace: Pace
    _started_s: float

    def __init__(self, cluster: Cluster, site: Site, index: int, folder: Path, log: str = "") -> None:
        super().__init__(cluster, site, index, folder)
        self._client = PortClient[StationToHost](site, KeptRevisions(folder))
        self._client.log, self._new_log = log, ""
        self._medians.dated, self._confirmed_medians = None, ConfirmedMedians(folder)
        self._follower = self._client.follower
        self._history = self._follower.history
        """The revisions that it has prepared for."""
        self._notices: list[tuple[str, StationToHost]] = []
        self._informed = False
        """It has all the revisions of the stations that it reaches, and reaches some."""
        self._stale = False
        """Its nodes must be made anew, as when they hold letters of a revision that the log lacks."""
        self._given_up: Checkpoint | None = None
        """How such nodes last stood, for their medians."""
        self._life, self._is_first_life = draw_life(), False
        self._marks = Marks()
        self._download = FilePlacement(
            site, Stated(cluster.first_round, cluster.answer, cluster.rewind), FileTallies(folder)
        )
        self._no_scratch = Trouble("there is room for scratch files again, and the revision is played")
        self._scratch_retry_s = -math.inf
        self._border = Border({}, self._cross)
        self._furnish(0)
        self._renew_border()
        self._install()
        self._met: set[int] = set()
        self._lived = self._booted = 0
        """The slot before which neighbours heard earlier lives, and the one in which this life began."""
        self._finished = -1
        """The last round whose verdict it has heard of."""
        self._report_due_s = self._saved_s = -math.inf
        self._stage, self._began_s = (-1, False), 0.0
        self._saving: asyncio.Future[None] | None = None

    def _furnish(self, number: int) -> None:
        """Get ready to start in about this round: from its checkpoint, or else as newly installed."""
        history, cluster = self._follower.history, self._cluster
        self._checkpoints = Checkpoints(self._folder, history, cluster.protocol)
        checkpoint = self._checkpoints.load()
        self._client.log = self._client.log or (checkpoint.log if checkpoint else "")
        if checkpoint and checkpoint.log not in ("", self._client.log):
            checkpoint = None
        self._last_loss = self._client.last_loss
        current = checkpoint if checkpoint and not checkpoint.is_undone_by(self._last_loss) else None
        usable = current if current and current.fits(history) else None
        site = history.sites[usable.revision] if usable else self._follower.in_force(number)
        if site.revision and not follows_revisions(cluster.protocol):
            site, usable = history.sites[0], None
        self._enter(share := Share(site, self._staging))
        flash = usable.flash_for(share.world.nodes, share.installer.fingerprint) if usable else None
        self._recommissioned = current is not None and flash is None
        former = usable.lasting_flash if usable else {}
        self._world = share.with_flash(flash or share.installer.recommission(former))
        self._medians.restore(usable.medians if usable else KeptMedians())
        if not usable and (void := self._given_up or checkpoint):
            held = {sensor: void.flash[sensor] for sensor in void.sensors}
            self._medians.outbox.add(salvaged(void.medians, held, history))
        self._marks.held = list(usable.marks) if usable and (flash or former) else []
        self._around, self._latest, self._changes = dict(share.around), share, list[WorldChange]()
        self._saved_slot = current.slot if current else 0
        if checkpoint:
            checkpoint.restore(self._world)
        if checkpoint and checkpoint.record and (flash or former.keys() == set(share.world.nodes)):
            self._gauge.record.load(checkpoint.record)

    def _enter(self, share: Share) -> None:
        super()._enter(share)
        if self._running:
            self._mark_own()

    def _mark_own(self) -> None:
        revision, digests = self._share.site.revision, self._history.digests
        self._marks.add([Mark(revision, digests[revision])], digests)
        self._tell_neighbours(self._border.neighbours)

    def _tell_neighbours(self, hosts: Iterable[int]) -> None:
        share, marks = self._share, self._marks
        plays = Plays(marks.held, share.world.manner, self._download.number, self._client.log)
        for host in hosts:
            self._endpoint.send(host_name(host), plays)

    def _install(self) -> None:
        """Ahead of time, for a start in round 0."""
        if not self._saved_slot:
            self._medium = Medium(self._world, self._border)

    def _renew_border(self) -> None:
        old, self._border = self._border, Border(self._around, self._cross)
        for host, before in list(old.neighbours.items()):
            neighbour = self._border.add(host)
            neighbour.said, neighbour.last_frame_from = before.said, before.last_frame_from

    def _prepare(self, number: int) -> list[WorldChange]:
        """For the revisions that it has not planned yet. Of those that are due together, only the last."""
        changes, sites, latest = [], self._follower.history.sites, self._latest
        if len(sites) > 1 and not follows_revisions(self._cluster.protocol):
            log.warning(
                "the protocol %s follows no revisions, so revision 0 is played", self._cluster.protocol
            )
            return []
        due = [max(each, number) for each in self._follower.due]
        for revision in range(latest.site.revision + 1, len(sites)):
            if due[revision + 1 : revision + 2] != [due[revision]]:
                latest, change = latest.revised(sites[revision], due[revision])
                changes.append(self._followed(latest, change))
        self._latest = latest
        return changes

    async def _follow_revisions(self, starting: bool = False) -> bool:
        """Returns whether it must start afresh, as the site that it played was not the log's.

        A host that is `starting` prepares for nothing until it has them all.
        """
        replaced = False
        while self._notices:
            station, reply = self._notices.pop(0)
            try:
                replaced |= await asyncio.to_thread(self._follower.take, reply)
            except DecodeError as error:
                self._endpoint.refuse(station, f"sent a bad message: {error}")
            self._report_due_s = -math.inf
        if starting and self._awaits_revisions():
            return False
        self._informed = bool(self._client.replies) and not self._awaits_revisions()
        if self._informed:
            self._client.keep_revisions()
        self._stale |= not self._running and self._last_loss != self._client.last_loss
        self._stale |= self._informed and self._marks.foreign(self._follower.history.digests)
        if (replaced or self._stale) and self._running:
            self._given_up = self._snapshot()
            self._lived, self._running = max(self._lived, self._medium.now + 1), False
        while self._follower.history is not self._history or self._stale:
            if self._running and time.monotonic() < self._scratch_retry_s:
                break
            try:
                await self._take_up_revisions()
            except NoScratchError as error:
                self._no_scratch.report(str(error), "the new revision waits for that")
                self._scratch_retry_s = time.monotonic() + SCRATCH_RETRY_S
                await asyncio.sleep(0 if self._running else SCRATCH_RETRY_S)
            else:
                self._no_scratch.end()
                return not self._running
        return False

    def _awaits_revisions(self) -> bool:
        return bool(self._notices) or self._client.awaits_revisions

    async def _take_up_revisions(self) -> None:
        """After a failure it may be tried again."""
        stays = await asyncio.to_thread(self._download.follow, self._follower.history)
        if not stays or (self._running and self._download.waits(self._follower.history)):
            raise NewLogError(self._client.log)
        known = set(self._border.neighbours)
        number = max(self._clock(), self._medium.now if self._running else 0) // self._world.round_slots
        if afresh := not self._running:
            self._client.repeated = []
            await asyncio.to_thread(self._furnish, number)
            self._renew_border()
            await asyncio.to_thread(self._install)
        for change in await asyncio.to_thread(self._prepare, number):
            self._around |= change.around
            self._border.widen(change.around)
            (self._changes.append if afresh else self._medium.plan)(change)
        for host in self._border.neighbours.keys() - known:
            self._greet(host)
        self._history, self._stale, self._report_due_s = self._follower.history, False, -math.inf

    def _greet(self, host: int) -> None:
        """A new radio neighbour."""
        self._border.add(host).silent = True
        if self._endpoint.is_up(host_name(host)):
            self._neighbour_up(host_name(host))
        elif host > self._index:
            self._endpoint.dial(host_name(host))

    def _clock(self) -> int:
        return max(
            (reply.clock or 0 for name, reply in self._client.replies.items() if self._follows(name)),
            default=0,
        )

    def _follows(self, station: str) -> bool:
        """One that it does not obey may have come back from a partition with other round numbers."""
        return not self._running or self._client.voice in (None, station)

    async def _play(self) -> None:
        slot = await self._learn_clock()
        while not self._latest.world.nodes:
            await self._change(REPORT_S)
            await self._follow_revisions()
            slot = max(slot, self._clock())
        try:
            await self._start(slot)
            while True:
                await self._change(self._step())
                if self._download.turned is not None:
                    with suppress(NoScratchError):
                        await asyncio.to_thread(self._download.tally)
                if await self._follow_revisions():
                    await self._start(self._clock())
                elif self._pace.left_behind(self._clock()) or self._booted < self._lived:
                    self._world = replace(self._medium.world, flash=self._medium.flash())
                    self._changes = [*self._medium.changes]
                    await self._start(max(self._clock(), self._medium.now + 1))
        except CancelledError:
            with suppress(NewLogError):
                while self._owes_answers:
                    await self._change(self._step())
            raise
        finally:
            if self._saving:
                await asyncio.wait([self._saving])
            if self._running and self._medium.now:
                self._medium.keep_open_blocks()
                self._checkpoints.save(self._snapshot())
            self._confirmed_medians.close()

    @property
    def _owes_answers(self) -> bool:
        """A round is played again only if no station has an Answer to it. So a stop awaits its verdict."""
        if not (self._running and self._client.voice) or self._medium.finished:
            return False
        present = self._medium.now // self._world.round_slots
        return present > self._finished and any(each.round == present for each in self._client.repeated)

    def _snapshot(self) -> Checkpoint:
        digests = self._history.digests[: self._share.site.revision + 1]
        checkpoint = Checkpoint.of(
            self._medium,
            self._share.installer.fingerprint,
            digests,
            self._gauge.record.dump(),
            self._marks.held,
        )
        client, medians = self._client, self._medians.kept(digests)
        return structs.replace(checkpoint, log=client.log, last_loss=client.last_loss, medians=medians)

    def _report(self, report: HostToStation) -> None:
        super()._report(self._stamped(report))

    def _due_medians(self) -> list[MedianBatch]:
        return super()._due_medians() + self._confirmed_medians.due()

    def _hear_receipts(self, reply: StationToHost) -> None:
        confirmed = self._medians.outbox.hear(reply)
        if reply.log == self._client.log and (self._running or confirmed):
            self._confirmed_medians.hear(self._history, reply, confirmed)

    def _stamped(self, report: HostToStation) -> HostToStation:
        report = self._client.stamped(report, self._history)
        report.download = self._download.report(self._history, self._latest_rounds(report))
        return report

    def _latest_rounds(self, report: HostToStation) -> dict[int, int]:
        """Those that a station may be about to decide, each with its revision."""
        if not report.running:
            return {}
        first, end = self._booted // self._world.round_slots, -(-report.slot // self._world.round_slots)
        begun = dict.fromkeys(range(max(first, end - 2), end), self._share.site.revision)
        return begun | {answer.round: answer.revision for answer in report.told}

    async def _seek_place(self) -> None:
        """Of its readings file. Its nodes are made anew if that moves the records."""
        download, in_log = self._download, self._history.site.in_log
        if not (self._informed and download.waits(self._history)):
            return
        ends = [reply.end for reply in self._client.replies.values() if reply.end]
        with suppress(NoScratchError):
            if await asyncio.to_thread(download.seek, self._history, ends):
                self._report_due_s = -math.inf
        if download.placing:
            self._stale |= (
                in_log.first_round != download.placing.first_round or in_log.spent != download.spent
            )
            in_log.first_round, in_log.spent = download.placing.first_round, download.spent
            await self._follow_revisions(starting=True)
            self._tell_neighbours(self._border.neighbours)

    async def _change(self, within_s: float) -> None:
        timer = asyncio.get_running_loop().call_later(within_s, self._wake.set)
        await self._wake.wait()
        timer.cancel()
        self._wake.clear()
        self._require_same_log()

    def _require_same_log(self) -> None:
        if self._new_log:
            log.warning("the stations keep a new log; starting from the survey, with full batteries")
            raise NewLogError(self._new_log)
        if any(self._download.is_displaced_by(reply.end) for reply in self._client.replies.values()):
            log.warning("the log no longer has its readings file where it was placed; starting afresh")
            raise NewLogError(self._client.log)

    async def _learn_clock(self) -> int:
        meet_until_s = time.monotonic() + MEET_S
        while True:
            await self._follow_revisions(starting=True)
            await self._seek_place()
            now_s, placed = time.monotonic(), not self._download.waits(self._history)
            prepared = placed and self._follower.history is self._history and not self._stale
            replies = self._client.replies.values()
            clocks = [(reply.clock, reply.start) for reply in replies if reply.clock is not None]
            if prepared and clocks and not self._awaits_revisions():
                if not (missed := self._client.missed_revisions()):
                    clock, start = max(clocks)
                    if self._earliest <= start <= clock < self._saved_slot:
                        self._saved_slot = start
                        await asyncio.to_thread(self._install)
                    return max(clock, self._saved_slot)
                await asyncio.to_thread(self._follower.take, missed)
                continue
            met = self._met >= self._border.neighbours.keys()
            if (now_s > meet_until_s or met) and now_s >= self._report_due_s:
                self._report_due_s = now_s + REPORT_S * stretch(self._cluster)
                ready = HostToStation(self._saved_slot, running=False, earliest=self._earliest)
                self._report(structs.replace(ready, drawn_life=self._life))
            await self._change(REPORT_S / 4)

    @property
    def _earliest(self) -> int:
        """The first slot that it could play again: none before its file's or its revision's first round."""
        round_slots, placing = self._world.round_slots, self._download.placing
        first = max(self._saved_slot // round_slots - REPLAYED_ROUNDS, placing.first_round if placing else 0)
        scripted = [each.scripted or 0 for each in self._history.revisions[: self._share.site.revision + 1]]
        return max(max([first, *scripted]) * round_slots, self._lived)

    async def _start(self, slot: int) -> None:
        started_s, world = time.monotonic(), self._world
        if self._recommissioned:
            log.warning("the survey or the firmware has changed; giving every node new routes")
        self._recommissioned = False
        self._note_unknown_names()
        start = max((reply.start for reply in self._client.replies.values()), default=0)
        slots_per_s = self._cluster.speed * world.round_slots / self._site.round_seconds
        latest = start + most_lag_slots(world.round_slots, slots_per_s)
        in_step = max(self._saved_slot, self._lived) <= start <= slot < latest
        rebooting = self._running or not in_step
        self._booted = slot = max(slot, self._lived) if rebooting else start
        if self._cluster.speed == 1:
            age_ms = slot % world.round_slots * 1000 // SLOTS_PER_SECOND
            self._medians.dated = Dated(slot // world.round_slots, round(1000 * wall_s()) - age_ms)
        if rebooting:
            log.info("rebooting every node in round %d", slot // world.round_slots)
            self._gauge.reboot(slot // world.round_slots)
        self._share.installer.begin_life(0 if self._is_first_life else self._life)
        if rebooting or slot or not self._is_first_life:
            self._running = False
            self._renew_border()
            slot = min(slot, world.rounds * world.round_slots)
            self._medium = await asyncio.to_thread(
                Medium, world, self._border, start=slot, rebooting=rebooting
            )
        for change in self._changes:
            self._medium.plan(change)
        for host, neighbour in self._border.neighbours.items():
            neighbour.silent = not self._endpoint.is_up(host_name(host))
        self._pace = Pace(self._medium, slots_per_s, started_s)
        self._running, self._started_s, self._given_up = True, started_s, None
        self._mark_own()
        self._note_round()
        self._report_due_s = -math.inf

    def _note_unknown_names(self) -> None:
        """A placed file is played whatever else it names, such as the sensors of a lost revision."""
        try:
            notes = self._history.unknown_names()
        except UserError as error:
            if not self._download.placing:
                raise
            notes = [str(error)]
        for note in notes:
            log.warning("%s", note)

    def _step(self) -> float:
        """Simulate what is due and tell the stations. Returns how long there is nothing to do."""
        medium, pace, now_s = self._medium, self._pace, time.monotonic()
        obeyed = self._client.replies.get(self._client.voice or "")
        pace.ahead = obeyed is not None and obeyed.hold
        pace.update(now_s, self._grant())
        if medium.awaited:
            self._mind_neighbours()
        call = obeyed.call if obeyed else 0
        more = self._advance(pace.limit(call))
        self._note_round()
        report, closed = self._news(eager=self._cluster.speed > 1 and not medium.finished)
        if report or now_s >= self._report_due_s or self._reported.slot < call <= medium.now:
            report = self._dress(report or HostToStation(medium.now, waiting=self._reported.waiting))
            digests = self._history.digests
            told = [] if self._marks.foreign(digests) else report.told
            report.told = [structs.replace(answer, digest=digests[answer.revision]) for answer in told]
            self._client.tell(report.told, medium.now, self._world.round_slots)
            self._report_due_s = now_s + next_turn_s(self._cluster, self._index, now_s - self._started_s)
            self._report(report)
        if closed:
            pace.turn_round()
            self._checkpoint(now_s)
        beat_s = self._report_due_s - now_s
        return 0 if more else beat_s if medium.finished else min(beat_s, pace.sleep_s(call))

    def _mind_neighbours(self) -> None:
        for host, neighbour in self._border.neighbours.items():
            if self._pace.warn(neighbour):
                self._border.repeat(host, held=True)
            if (
                neighbour.silent
                and neighbour in self._medium.awaited
                and self._endpoint.is_up(host_name(host))
            ):
                log.warning("%s is too slow; its radios are silent here until it catches up", host_name(host))

    def _note_round(self) -> None:
        slot, round_slots = self._medium.now, self._world.round_slots
        if (reached := stage(slot, round_slots)) > self._stage:
            if reached[0] > self._stage[0]:
                self._client.begin(reached[0])
            self._stage, self._began_s = reached, time.monotonic() - slot % round_slots / SLOTS_PER_SECOND

    def _dress(self, report: HostToStation) -> HostToStation:
        report.pace, report.dark = self._pace.target, self._medium.dark_gateways()
        report.held = self._pace.ahead
        if self._cluster.speed == 1:
            report.pace = self._pace.target_at(time.monotonic())
            age_s = time.monotonic() - self._began_s
            report.began = round(1000 * age_s), round(1000 * (wall_s() - age_s))
        return report

    def _checkpoint(self, now_s: float) -> None:
        due = self._medium.finished or now_s >= self._saved_s + CHECKPOINT_S
        if due and (self._saving is None or self._saving.done()):
            self._saved_s = now_s
            saving = asyncio.to_thread(self._checkpoints.save, self._snapshot())
            self._saving = background(saving)

    def _grant(self) -> int | None:
        if voice := self._client.voice:
            return self._client.replies[voice].grant
        return 0 if self._client.replies else None

    def _hear_station(self, station: str, reply: StationToHost) -> None:
        if not reply.is_of(self._client.log):
            self._new_log = reply.log if reply.leads else self._new_log
            return
        if self._running and reply.words:
            self._step()  # The time that the station took has passed in the mesh too.
        if reply.revisions or reply.kept:
            self._notices.append((station, reply))
            self._informed = False
        self._client.hear(station, reply)
        self._is_first_life |= reply.first_drawn_life == self._life
        if reply.dated:
            self._follow_dates(Dated(*reply.dated), reply)
        if self._running:
            if revisions := lent(self._history, reply):
                self._repeat(station, revisions)
            if self._follows(station):
                self._pace.hear(reply.pace)
            self._heed(reply.words)

    def _follow_dates(self, dated: Dated, reply: StationToHost) -> None:
        """In real time, only a round since its start tells how long time stood still before that."""
        since = self._booted // self._world.round_slots if self._cluster.speed == 1 else -1
        if dated.round > since and (reply.leads or not self._medians.dated):
            self._medians.dated = dated

    def _heed(self, new: Words) -> None:
        """Of the words that have waited while another station was obeyed, only this round's still count."""
        present = self._medium.now // self._world.round_slots
        for word in self._client.take_words():
            if word[2].round == present or word in new:
                self._medium.deliver(*word)
            if isinstance(word[2], Finish):
                self._finished = max(self._finished, word[2].round)

    def _repeat(self, station: str, revisions: list[SiteRevision]) -> None:
        """Tell one station where it stands."""
        told, waiting = [*self._client.repeated], self._reported.waiting
        report = HostToStation(self._medium.now, told=told, revisions=revisions, waiting=waiting)
        self._endpoint.send(station, self._stamped(self._dress(report)))

    def _station_up(self, station: str) -> None:
        if self._running:
            self._repeat(station, [])
        else:
            self._report_due_s = -math.inf
        self._wake.set()

    def _station_down(self, station: str) -> None:
        self._client.drop(station)
        if self._running:
            self._heed([])
        self._wake.set()

    def _from_neighbour(self, name: str, message: Crossing | Heard | Plays) -> None:
        """A host may be a neighbour under a revision that this one has not got yet, or has skipped."""
        if not isinstance(message, Crossing) and (host := host_index(name)) not in self._border.neighbours:
            self._greet(host)
        super()._from_neighbour(name, message)

    def _crossing(self, host: int, crossing: Crossing) -> None:
        refused = bool(crossing.frames or crossing.acks) and not self._admits(host, crossing)
        self._border.receive(host, crossing, NEVER if refused else self._medium.now if self._running else 0)
        if self._running:
            self._pace.hear_neighbour(self._border.neighbours[host])

    def _admits(self, host: int, crossing: Crossing) -> bool:
        slot, digests = (crossing.frames or crossing.acks)[0][0], self._follower.history.digests
        world = self._medium.world_in(slot) if self._running else self._world
        own = Plays([], world.manner, self._download.number, self._client.log)
        marks = self._marks.admit(host, own, digests, self._informed)
        if marks is None:
            return False
        if self._marks.add(marks, digests):
            self._tell_neighbours(self._border.neighbours)
        return True

    def _cross(self, host: int, crossing: Crossing) -> None:
        if host in self._met and self._booted >= self._lived:
            super()._cross(host, crossing)

    def _neighbour_up(self, name: str) -> None:
        if neighbour := self._border.neighbours.get(host_index(name)):
            self._endpoint.send(name, Heard(neighbour.last_frame_from + 1))
            self._tell_neighbours([host_index(name)])

    def _meet(self, host: int, heard: Heard | Plays) -> None:
        if isinstance(heard, Plays):
            return self._marks.note(host, heard)
        # After a first meeting, the frames that it speaks of may be this life's own.
        if host not in self._met:
            self._met.add(host)
            self._lived = max(self._lived, heard.before)
        # Frames that were lost would void the neighbour's claim of quiet here, but not in its own books.
        # It would see no need for a new promise, and each host would wait for the other.
        self._border.neighbours[host].last_frame_to = heard.before - 1
        if self._running:
            self._border.repeat(host)
        return None

    def _neighbour_down(self, name: str) -> None:
        if neighbour := self._border.neighbours.get(host_index(name)):
            neighbour.silent, neighbour.said = True, Crossing(0)
        self._wake.set()
