"""Parquet files on a disk that fills."""

import subprocess

from harness.processes import ODDSPAN, assert_refused


def test_a_parquet_file_that_does_not_fit_is_refused_in_one_line(tmp_path):
    """The tables before it fit in the limit, which stands for a full disk."""
    argv = ["sh", "-c", 'ulimit -f 2048; exec "$@"', "sh", *ODDSPAN, "new", tmp_path / "site"]
    done = subprocess.run([*argv, "--sensors", "200", "--rounds", "10100"], capture_output=True, text=True)
    assert_refused(done, "readings.parquet")
    assert "File too large" in done.stderr
    assert {each.suffix for each in (tmp_path / "site").iterdir()} == {".csv"}
