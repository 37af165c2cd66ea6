"""A store is checked and copied by someone who cannot write to its folder."""

import os
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from harness.log.stores import execute, fill
from oddspan.errors import UserError
from oddspan.log.database import FILE, connect
from oddspan.log.reader import StoreReader
from oddspan.log.tools import verify

# No permission binds root, so root becomes nobody once all is imported.
AS_A_READER = """
import os, sys, pathlib
from oddspan.errors import UserError
from oddspan.log.tools import backup, verify
if os.getuid() == 0:
    os.setuid(65534)
folder = pathlib.Path(sys.argv[1])
try:
    print(verify(folder).faults, backup(folder, folder.with_name("backup")).rounds)
except UserError as error:
    print(error)
"""


@pytest.fixture
def folder():
    with TemporaryDirectory() as scratch:
        Path(scratch).chmod(0o777)
        yield Path(scratch, "store")


def read(folder, mode=0o444):
    for path in folder.iterdir():
        path.chmod(mode)
    folder.chmod(0o555)
    return subprocess.check_output([sys.executable, "-c", AS_A_READER, os.fspath(folder)], text=True)


@pytest.mark.parametrize("left", [(), ("-wal",), ("-wal", "-shm")], ids=["stopped", "copied", "killed"])
def test_a_sound_store_in_a_read_only_folder_is_sound(tmp_path, folder, left):
    fill(tmp_path, 5)
    folder.mkdir()
    with closing(connect(tmp_path / FILE, "rw")) as db:
        if left:  # the last round is whole only in the write-ahead log
            (body,) = db.execute("SELECT body FROM rounds WHERE number = 4").fetchone()
            db.execute("UPDATE rounds SET body = '' WHERE number = 4")
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            db.execute("UPDATE rounds SET body = ? WHERE number = 4", (body,))
        for ending in ("", *left):
            shutil.copy(tmp_path / (FILE + ending), folder)
    assert read(folder) == "[] 5\n"


def test_a_store_that_may_not_be_read_is_not_called_damaged(folder):
    fill(folder, 5)
    assert "so it was not checked" in read(folder, mode=0)


def test_a_station_that_starts_during_such_a_check_is_not_taken_for_damage(tmp_path, monkeypatch):
    fill(tmp_path, 300)
    monkeypatch.setattr(os, "access", lambda path, mode: False)
    records = StoreReader.records

    def overtaken(reader, *arguments):
        for record in records(reader, *arguments):
            yield record
            if not Path(f"{reader.path}.done").exists():
                Path(f"{reader.path}.done").touch()
                execute(tmp_path, "VACUUM")
                execute(tmp_path, "UPDATE rounds SET number = -1 - number")
                execute(tmp_path, "UPDATE rounds SET number = -1 - number")

    monkeypatch.setattr(StoreReader, "records", overtaken)
    with pytest.raises(UserError, match="not checked: a station began to write"):
        verify(tmp_path)
    assert verify(tmp_path).faults == []


AS_A_STATION = """
import logging, os, sys, pathlib
from oddspan.log.node import ReplicaNode
from oddspan.log.store import Store
logging.basicConfig(stream=sys.stdout)
if os.getuid() == 0:
    os.setuid(65534)
else:
    os.geteuid = lambda: 65534
ReplicaNode(Store(pathlib.Path(sys.argv[1])), "a", "abc", site="site").step(0)
"""


def test_a_station_says_that_a_restored_folder_belongs_to_someone_else(folder):
    fill(folder, 5)
    folder.chmod(0o555)
    said = subprocess.check_output([sys.executable, "-c", AS_A_STATION, os.fspath(folder)], text=True)
    assert f"{folder} belongs to user {os.getuid()}, and this station runs as user 65534" in said
    assert not list(folder.glob("damaged-*"))
