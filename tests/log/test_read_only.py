"""A store is checked and copied by someone who cannot write to its folder."""

import os
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from oddspan.log.store import FILE, connect
from tests.log.test_store import fill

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
