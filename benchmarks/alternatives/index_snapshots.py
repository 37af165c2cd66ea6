"""The rival to alarms/checked_file.py: the whole index in memory, and on disk only a sealed snapshot of it.

    python -m benchmarks.alternatives.index_snapshots FILE checked|snapshots

FILE is a `derived.sqlite`, such as `benchmarks.web_history` leaves. It is copied, opened, and changed by one
row in each of five commits. journal/derived-file.md has the numbers.
"""

import hashlib
import shutil
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

import apsw

from oddspan.alarms import checked_file
from oddspan.net.files import write_whole


def load(path):
    content, db = memoryview(path.read_bytes()), apsw.Connection(":memory:")
    if hashlib.sha256(content[32:]).digest() != content[:32]:
        raise checked_file.Untrusted("it is damaged")
    db.deserialize("main", content[32:])
    return db


def save(content, path):
    write_whole(path, hashlib.sha256(content).digest() + content)


def counter(file, name):
    rows = (line.split() for line in Path("/proc/self", file).read_text().splitlines())
    return next(int(row[1]) for row in rows if row[0] == f"{name}:")


def main(source, design):
    with tempfile.TemporaryDirectory(dir=source.parent) as folder:
        path, snapshots = Path(shutil.copy(source, folder)), design == "snapshots"
        if snapshots:
            save(path.read_bytes(), path)
        Path("/proc/self/clear_refs").write_text("5")  # forgets the peak so far
        began = time.perf_counter()
        db = load(path) if snapshots else checked_file.connect(path)
        opened_s, commits_s, written = time.perf_counter() - began, [], counter("io", "wchar")
        for number in range(5):
            began = time.perf_counter()
            db.execute("INSERT INTO members VALUES (?, 'new')", (number,))
            if snapshots:
                save(db.serialize("main"), path)
            commits_s.append(time.perf_counter() - began)
        written_mb = (counter("io", "wchar") - written) / 5e6
        now_mb, peak_mb = (counter("status", name) / 1e3 for name in ("VmRSS", "VmHWM"))
        print(f"{design}, {source.stat().st_size / 1e6:.0f} MB: opened in {opened_s:.2f} s")
        print(f"a commit takes {median(commits_s):.3f} s, and writes {written_mb:.3f} MB")
        print(f"memory: {now_mb:.0f} MB, and at most {peak_mb:.0f} MB")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
