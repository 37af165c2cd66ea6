"""Stations that keep their log in memory, behind the real HTTP server.

with served(site, tmp_path, stations=2) as cluster:
    cluster.save(outliers={3: (900, 55)}, unreached=[(10, 20)])
    httpx.get(cluster.urls[0] + "/api/rounds")
    cluster.stop(0)
"""

import asyncio
import secrets
import socket
import threading
import time
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from harness.sites import edit_site
from oddspan.alarms.findings import Started, as_notes, decoded
from oddspan.alarms.notes import Action
from oddspan.alarms.stretches import without
from oddspan.api.backend import Conflict, WebOptions
from oddspan.api.holdings import Holding
from oddspan.api.models import DiskSpace, Status
from oddspan.api.revocations import Revocations
from oddspan.api.times import iso
from oddspan.detect import exact
from oddspan.detect.exact import StepOutlier
from oddspan.detect.query import ChannelQuery
from oddspan.errors import UserError
from oddspan.history.index import AlarmIndex
from oddspan.launch.ports import Ports
from oddspan.legacy.convert import LogConversion
from oddspan.log.decision import (
    Band,
    ChannelVerdict,
    Decision,
    Explanation,
    members,
    ranges,
    refused,
    time_of,
)
from oddspan.log.late import FED, id_of, is_late, late_body, verdict_digest, verdict_of
from oddspan.log.notes import Barred
from oddspan.log.record import LogHead
from oddspan.log.revisions import notes_of
from oddspan.log.values import Value, encode_values
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.station.services import run_services

START = datetime(2027, 3, 2, 8, 30, tzinfo=UTC)
_ACTION = msgpack.Decoder(Action)


def decide(site, number, outliers=(), *, top=None, unreached=(), no_reading=(), status=None, **more):
    """A made-up decision. `outliers` and `top` are sensors, or a map from sensor to (value, distance).

    `too_few` (channel numbers), `certain`, `values`, `charges` and `explanation` may also be given.
    """
    if status == "refused":
        return refused(number, "no station was up", site.sensors, len(site.channels))

    def listed(sensors, channel, certain=True):
        known = sensors if isinstance(sensors, dict) else dict.fromkeys(sensors, (4026, 1632))
        found = [StepOutlier(s, *known[s], certain) for s in known if site.channel_of[s] == channel]
        return sorted(found, key=lambda outlier: (-outlier.distance, outlier.sensor))

    channels = [
        ChannelVerdict(
            channel in more.get("too_few", ()),
            listed(outliers, channel, more.get("certain", True)),
            listed(outliers if top is None else top, channel),
        )
        for channel in range(len(site.channels))
    ]
    return Decision(
        number,
        status or ("partial" if unreached else "complete"),
        "the deadline came first" if status == "incomplete" else None,
        940,
        _count(without(site.measuring, ranges((), [*unreached, *no_reading]))),
        list(unreached),
        list(no_reading),
        channels,
        more.get("explanation", Explanation()),
        charges=more.get("charges", []),
        values=encode_values(more.get("values", ())),
    )


def slight(*sensors):
    """Outliers of `small_site` for `decide`. Their spells are not serious, so their ends page nobody."""
    return dict.fromkeys(sensors, (4026, 60))


def _count(spans):
    return sum(stop - start for start, stop in spans)


def decide_exactly(site, number, steps, unreached=()):
    """The true decision for a row of readings in steps."""
    steps = np.array(steps, float)
    silent = np.isnan(steps)
    gone = list(members(list(unreached)))
    steps[gone], silent[gone] = np.nan, False
    channels = [
        exact.verdict(
            np.where(site.channel_of == i, steps, np.nan),
            ChannelQuery(c.k, c.threshold_steps, c.top, c.limits),
        )
        for i, c in enumerate(site.channels)
    ]
    status, covered = "partial" if gone else "complete", int(np.isfinite(steps).sum())
    no_reading = ranges(np.flatnonzero(silent).tolist())
    return Decision(number, status, None, 940, covered, list(unreached), no_reading, channels)


def as_watched(site, decision, steps, sensors):
    """Gives a true decision what a station adds: the values of these sensors, and its histograms."""
    steps, histograms = np.array(steps, float), []
    steps[list(members(decision.unreached))] = np.nan
    for index, channel in enumerate(site.channels):
        own, width = steps[(site.channel_of == index) & np.isfinite(steps)], channel.threshold_steps or 1
        cells = zip(*np.unique(own // width * width, return_counts=True), strict=True)
        histograms.append([Band(int(low), int(low) + width - 1, int(n), False, "pruned") for low, n in cells])
    listed = {each.sensor for channel in decision.channels for each in (*channel.threshold, *channel.top)}
    values = [Value(s, int(steps[s]), None) for s in sensors if s not in listed and np.isfinite(steps[s])]
    return replace(decision, values=encode_values(values), explanation=Explanation(histograms))


class Log:
    """What the stations share. After changing `saving`, `leader` or `pending`, call `wake`."""

    def __init__(self, site):
        self.history = History.begin(site)
        self.entries, self.notes, self.pending, self.health = [], [], [], []
        self.id, self.tip = secrets.token_hex(8), LogHead()
        self.saving, self.leader, self.pending_late = True, "a", []
        self.late, self.last_loss, self.kept = (), 0, 0
        self.fed, self.feed_standstill = (), None
        self.holding = lambda mesh: Holding()
        self.listeners = []
        self._lock = threading.RLock()

    @property
    def site(self):
        return self.history.site

    def revise(self, files, comment="", operator=""):
        """Rounds that `save` makes from now on are judged under the revision."""
        with self._lock:
            revision = replace(self.history.draft(files, comment), operator=operator)
            self.history = self.history.then(revision)
            for note_id, body in notes_of(revision):
                self.save_note(body, note_id)
            return revision

    def edit(self, comment="", **edits):
        """Revises the site by the arguments of `edit_site`."""
        files = self.history.revisions[-1].files
        with TemporaryDirectory() as scratch:
            (folder := Path(scratch, files.folder_name)).mkdir()
            for name in files.packed:
                (folder / name).write_bytes(files.content(name))
            return self.revise(
                load_site(edit_site(folder, folder, **edits), need_readings=False).files, comment
            )

    def save(self, decision=None, *, times=1, **made_up):
        """Saves a decision, or `times` rounds made by `decide`."""
        for _ in range(times):
            with self._lock:
                made = decision or replace(
                    decide(self.site, self.tip.rounds, **made_up), revision=self.site.revision
                )
                body = made.encode()
                self._append(self.entries, self.tip.next_round(body))

    def save_note(self, body, note_id=None):
        with self._lock:
            self._append(self.notes, self.tip.next_note(note_id or str(self.tip.notes), body))

    def save_late(self, decision):
        """Or a fed round."""
        self.save_note(late_body(decision.encode()), id_of(verdict_digest(decision), decision.encode()))

    def notes_of(self, kind):
        """The contents of the notes of one class, such as `Action` or `Findings`."""
        decoder = msgpack.Decoder(kind)
        return [content for note in list(self.notes) if (content := decoded(decoder, note.body))]

    @property
    def actions(self):
        return self.notes_of(Action)

    def note_start(self):
        """Both stations of the pair have just started."""
        for name in "ab":
            self.save_note(msgpack.encode(Started(name, time.time_ns() // 1000, by_majority=True)))

    def wake(self):
        for loop, listener in list(self.listeners):
            with suppress(RuntimeError):
                loop.call_soon_threadsafe(listener)

    def _append(self, chain, link):
        chain.append(link)
        if chain is self.notes and is_late(link):
            self.late = (*self.late, link)
        elif chain is self.notes and link.id.startswith(FED):
            self.fed = (*self.fed, link)
        self.tip = self.tip.after([link])
        self.wake()


class FakeBackend:
    """One station. With `frozen` set to a Tip, it is cut off from the others at that point."""

    def __init__(self, log, name="a"):
        self.disk = DiskSpace(10**10, 900, False)
        self.log, self.name = log, name
        self.serving = self.fit = True
        self.frozen = self.warning = self.wanted = None
        self.rounds_read, self.doubted, self.stalls = 0, 0, {}
        self.recounted, self.replaced, self.starts = 0, False, 0
        self.lent, self._revocations = {}, Revocations()

    @property
    def site(self):
        return self.log.site

    def history(self):
        return self.log.history

    def known_history(self):
        return self.log.history

    async def revise(self, files, base, comment, operator="", bar=None, saved_ms=None):
        await self.await_pair()
        with self.log._lock:
            self._heed(bar)
            if base != self.site.revision:
                raise Conflict(f"someone else has saved revision {base + 1}")
            if not self.log.history.draft(files).changes:
                raise UserError(f"nothing differs from revision {base}")
            return self.log.revise(files, comment, operator)

    def status(self):
        log = self.log
        tip = self.frozen or log.tip
        fed = [note for note in log.fed if note.number < tip.notes]
        return Status(
            name=self.name,
            leader=log.leader,
            pair=["a", "b"],
            last_saved=tip.rounds - 1 if tip.rounds else None,
            saving=log.saving and not self.frozen,
            serving=self.serving,
            log=log.id,
            term=1,
            pending=len(log.pending) + len(log.pending_late),
            notes=tip.notes,
            late=sum(note.number < tip.notes for note in log.late),
            awaiting=() if self.serving else ("b",),
            reason=None if self.serving and log.saving else "waiting to hear from b",
            warning=self.warning,
            stalls=self.stalls,
            disk=self.disk,
            fed=len(fed),
            last_fed=iso(verdict_of(fed[-1]).time_ms) if fed else None,
            feed_standstill=log.feed_standstill,
        )

    def start_time(self):
        return START

    def rounds(self, first, limit):
        entries = self.log.entries[first : first + limit]
        self.rounds_read += len(entries)
        return entries

    def time_ms(self, round):
        return time_of(self.log.entries[round].body)

    def notes(self, first, limit):
        return self.log.notes[first : first + limit]

    def note(self, note_id):
        saved = self.log.notes[: (self.frozen or self.log.tip).notes]
        return next((note for note in saved if note.id == note_id), None)

    def notes_named(self, prefix):
        saved = self.log.notes[: (self.frozen or self.log.tip).notes]
        return [number for _, number in sorted((n.id, n.number) for n in saved if n.id.startswith(prefix))]

    def late(self, first, limit):
        return self.log.late[first : first + limit]

    def fed(self, after, limit):
        return sorted((note for note in self.log.fed if note.id > after), key=lambda note: note.id)[:limit]

    def borrowed(self, seal):
        return self.lent.get(seal)

    def recounts(self):
        return self.recounted

    def first_unsaved(self):
        return self.doubted

    async def pending(self, limit, first=0):
        return [decision for decision in self.log.pending if decision.round >= first][:limit]

    async def pending_late(self, limit, first):
        return self.log.pending_late[first : first + limit]

    def has_run_before(self):
        return self.replaced or self.starts > 1

    async def submit(self, note, bar=None):
        await self.await_pair()
        self._heed(bar)
        await (self.submit_action if decoded(_ACTION, note) else self._save)(note)

    async def submit_as(self, note_id, note, bar=None):
        await self.await_pair()
        with self.log._lock:
            if self.note(note_id) is None:
                self._heed(bar)
                self.log.save_note(note, note_id)

    async def submit_action(self, note):
        """A test may replace this, to hold up operators' notes alone."""
        await self._save(note)

    async def _save(self, note):
        await self.await_pair()
        self.log.save_note(note)

    async def await_pair(self):
        """A test may replace this, to hold up all that the station submits."""
        while not self.status().saving:
            await asyncio.sleep(0.01)

    def _heed(self, bar):
        if bar and self.note(bar):
            raise Barred

    async def most_saved(self):
        while self.frozen:
            await asyncio.sleep(0.01)
        return self.log.tip.rounds

    def last_loss(self):
        return self.log.last_loss

    def kept_at_loss(self):
        return self.log.last_loss, self.log.kept

    @property
    def revocations(self):
        """Unless it is cut off, the other station has just answered."""
        asked_s = self._revocations.wall_s()
        if not self.frozen:
            self._revocations.answered_s["other"] = asked_s
        return self._revocations

    def is_proposed(self, note_id):
        return False

    def clock_error_s(self):
        return 0

    def health(self):
        return list(self.log.health)

    async def holdings(self, meshes):
        return {mesh: self.log.holding(mesh) for mesh in meshes}

    def set_wanted(self, wanted):
        self.wanted = wanted

    recorded = False
    offered = None

    def offers(self):
        return self.offered

    def set_wants(self, wants):
        self.wants = wants

    def set_fit(self, fit):
        self.fit = fit

    def subscribe(self, wake):
        self.log.listeners.append((asyncio.get_running_loop(), wake))


def indexed(log, path=None, history=None):
    """The whole log's index, as one who cannot write to the log makes it. It goes on from `path`."""
    index, backend = AlarmIndex(path, lambda: history or log.history, LogConversion()), FakeBackend(log)
    index.read_through(backend, log.tip.rounds, log.tip.notes)
    while index.histories.rounds < log.tip.rounds:
        index.file_histories(backend)
    return index


def save_findings(log):
    """Does what a leader does that starts without a snapshot. Returns its index."""
    index = AlarmIndex(None, lambda: log.history, LogConversion())
    while True:
        while index.taken != (log.tip.rounds, log.tip.notes):
            index.advance(FakeBackend(log), log.tip.rounds, log.tip.notes)
        if not index.owes:
            return index
        for note in as_notes(index.owed()):
            log.save_note(note)


class Cluster(Log):
    """Stations a, b, …, each serving on a thread of its own and, if `apart`, at an address of its own."""

    def __init__(self, site, folder, stations, apart=False, **options):
        super().__init__(site)
        names = "abcde"[:stations]
        self.backends = [FakeBackend(self, name) for name in names]
        self._ports = Ports()  # A stopped station's port must not go to another test.
        addresses = [self._ports.prefer(f"127.0.0.{1 + n * apart}") for n in range(stations)]
        self._listeners = {n: socket.create_server(address) for n, address in enumerate(addresses)}
        self.urls = [f"http{'s' * ('certificate' in options)}://{host}:{port}" for host, port in addresses]
        urls = dict(zip(names, self.urls, strict=True))
        self.options = [
            WebOptions(Path(folder, f"station-{name}"), *address, stations=urls, **options)
            for name, address in zip(names, addresses, strict=True)
        ]
        self._running = {}

    def start(self, index):
        options = self.options[index]
        self.backends[index].starts += 1
        if options.webhook:
            self.note_start()
        listener = self._listeners.pop(index, None) or socket.create_server((options.host, options.port))
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stop = threading.Event()

        async def main():
            server = asyncio.create_task(run_services(self.backends[index], options, listener))
            await asyncio.to_thread(stop.wait)
            server.cancel()
            with suppress(asyncio.CancelledError):
                await server

        thread = threading.Thread(target=lambda: asyncio.run(main()), daemon=True)
        thread.start()
        self._running[index] = thread, stop

    def stop(self, index):
        thread, stop = self._running.pop(index)
        stop.set()
        thread.join()

    def close(self):
        self.stop_all()
        self._ports.close()

    def stop_all(self):
        for _, stop in self._running.values():
            stop.set()
        for index in list(self._running):
            self.stop(index)


@contextmanager
def served(site, folder, stations=1, **options):
    """Other arguments, such as `token` and `webhook`, go to `WebOptions`."""
    with closing(Cluster(site, folder, stations, **options)) as cluster:
        for index in range(stations):
            cluster.start(index)
        yield cluster
