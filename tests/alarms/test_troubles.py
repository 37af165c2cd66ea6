"""What a station logs while its alarms cannot be worked out, and that it lives through it."""

import asyncio
import gc
import sqlite3
import threading
from contextlib import suppress

import pytest

from harness.web.fake import FakeBackend, Log, served
from harness.web.helpers import answered, eventually, http, small_site
from oddspan.api.backend import WebOptions
from oddspan.api.watch import StatusWatch
from oddspan.history.index import AlarmIndex
from oddspan.history.snapshot import Untrusted
from oddspan.log.database import DamagedRecordError
from oddspan.paging import indexer
from oddspan.paging.stalls import Stalls
from oddspan.runtime.process import run_process
from oddspan.station.services import run_services
from oddspan.web.rendered import RenderedRounds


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
    ("error", "line"),
    [
        (sqlite3.OperationalError("disk is full"), "the alarms' database failed: disk is full; no alarms"),
        (sqlite3.DatabaseError("malformed"), "{}: malformed; working out the alarms again"),
        (Untrusted("a row is missing"), "{}: a row is missing; working out the alarms again"),
        (ZeroDivisionError(), "cannot keep {}; trying again"),
    ],
)
def test_each_trouble_with_the_derived_file_is_logged_once_and_so_is_its_end(
    cluster, monkeypatch, caplog, error, line
):
    path = cluster.options[0].folder / "derived.sqlite"
    for _ in range(2):
        fail_for_a_while(cluster, monkeypatch, AlarmIndex, "advance", error)
    began, ended, *again = caplog.messages
    assert began.startswith(line.format(path))
    assert (ended, again) == (f"{path} is up to date again, and alarms are served", [began, ended])
    assert caplog.text.count("Traceback") == (2 if isinstance(error, ZeroDivisionError) else 0)


def test_a_folder_that_takes_no_file_stops_no_alarm_and_is_logged_once(cluster, monkeypatch, caplog):
    monkeypatch.setattr(indexer, "SNAPSHOT_S", 0.01)
    (folder := cluster.options[0].folder).touch()
    for sensor in 4, 6:
        cluster.save(outliers=[sensor], times=3)
        assert answered(f"{cluster.urls[0]}/api/alarms")["alarms"][0]["place"]["number"] == sensor
    eventually(lambda: caplog.messages)
    folder.unlink()
    eventually(lambda: cluster.save() or len(caplog.messages) > 1)
    began, ended = caplog.messages
    assert began.startswith(f"cannot write {folder}/derived.sqlite: ")
    assert ended == f"{folder}/derived.sqlite can be written again"


def test_a_part_of_the_web_that_dies_ends_its_process(tmp_path, monkeypatch):
    async def broken(_):
        raise ZeroDivisionError

    monkeypatch.setattr(Stalls, "run", broken)
    backend = FakeBackend(Log(small_site(tmp_path)))
    with pytest.raises(ZeroDivisionError):
        run_process("a", lambda: asyncio.wait_for(run_services(backend, WebOptions(tmp_path, port=0)), 60))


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
        reader = asyncio.create_task(RenderedRounds(backend, StatusWatch(backend), bytes).page(0, 1))
        await asyncio.to_thread(reading.wait)
        reader.cancel()
        with suppress(asyncio.CancelledError):
            await reader
        del reader
        left.set()
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait([task])
        await asyncio.get_running_loop().shutdown_default_executor()
        await asyncio.sleep(0)
        gc.collect()
        return unhandled

    backend.rounds = damaged
    assert asyncio.run(main()) == []
