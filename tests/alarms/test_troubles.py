"""What a station logs while its alarms cannot be worked out, and that it lives through it."""

import asyncio
import errno
import gc
import threading
from contextlib import suppress

import apsw
import pytest

from harness.web.fake import FakeBackend, Log, served
from harness.web.helpers import eventually, http, small_site
from oddspan.alarms import indexer
from oddspan.alarms.checked_file import Untrusted
from oddspan.alarms.index import AlarmIndex
from oddspan.api.watch import StatusWatch
from oddspan.log import trouble
from oddspan.log.store import DamagedRecordError
from oddspan.web.feed import Feed


@pytest.fixture
def cluster(tmp_path, monkeypatch, caplog):
    caplog.set_level("INFO", "oddspan")
    monkeypatch.setattr(indexer, "RETRY_S", 0.01)
    with served(small_site(tmp_path), tmp_path) as cluster:
        yield cluster


def fail_for_a_while(cluster, monkeypatch, owner, name, outcome):
    """Saves a round and a note while `owner.name` raises or returns `outcome`, then waits for the alarms."""
    tries = []

    def fail(*_):
        tries.append(None)
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    with monkeypatch.context() as patch:
        patch.setattr(owner, name, fail)
        cluster.save()
        cluster.save_note(b"note")
        eventually(lambda: len(tries) > 5)
    eventually(lambda: http.get(f"{cluster.urls[0]}/api/alarms").is_success)


@pytest.mark.parametrize(
    ("error", "room", "line"),
    [
        (apsw.FullError("disk is full"), False, "cannot write {}: disk is full"),
        (apsw.IOError("I/O"), False, "cannot write {}: I/O (its disk has little or no"),
        (apsw.CantOpenError("unable"), False, "cannot write {}: unable (its disk has"),
        (OSError(errno.EROFS, "Read-only file system"), True, "cannot write {}: Read-only file system; no"),
        (apsw.IOError("I/O"), True, "{}: I/O; working out the alarms again"),
        (Untrusted("a row is missing"), True, "{}: a row is missing; working out the alarms again"),
        (ZeroDivisionError(), True, "cannot keep {}; trying again"),
    ],
)
def test_each_trouble_with_the_derived_file_is_logged_once_and_so_is_its_end(
    cluster, monkeypatch, caplog, error, room, line
):
    monkeypatch.setattr(trouble, "ROOM_BYTES", 0 if room else 2**62)
    path = cluster.options[0].folder / "derived.sqlite"
    for _ in range(2):
        fail_for_a_while(cluster, monkeypatch, AlarmIndex, "take", error)
    began, ended, *again = caplog.messages
    assert began.startswith(line.format(path))
    assert (ended, again) == (f"{path} is up to date again, and alarms are served", [began, ended])
    assert caplog.text.count("Traceback") == (2 if isinstance(error, ZeroDivisionError) else 0)


@pytest.mark.parametrize("chain", ["rounds", "notes"])
@pytest.mark.parametrize("outcome", [DamagedRecordError("note", 0), []], ids=["damaged", "set aside"])
def test_a_fault_in_the_log_is_left_for_its_own_node_to_report(cluster, monkeypatch, caplog, chain, outcome):
    for _ in range(2):
        fail_for_a_while(cluster, monkeypatch, cluster.backends[0], chain, outcome)
    assert caplog.messages == []


def test_damage_that_is_met_after_the_reader_has_left_does_not_end_the_process(tmp_path):
    backend, reading, left = FakeBackend(Log(small_site(tmp_path))), threading.Event(), threading.Event()
    backend.log.save()

    def damaged(first, limit):
        reading.set()
        left.wait()
        raise DamagedRecordError("round", first)

    async def main():
        unhandled = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: unhandled.append(context))
        reader = asyncio.create_task(Feed(backend, StatusWatch(backend), bytes).page(0, 1))
        await asyncio.to_thread(reading.wait)
        reader.cancel()
        with suppress(asyncio.CancelledError):
            await reader
        del reader
        left.set()
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})
        await asyncio.sleep(0)
        gc.collect()
        return unhandled

    backend.rounds = damaged
    assert asyncio.run(main()) == []
