import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("source", "passes"),
    [
        ("def test(): pytest.skip('no browser')", False),
        ("@pytest.mark.skipif(True, reason='no browser')\ndef test(): pass", False),
        ("pytest.skip('no browser', allow_module_level=True)", False),
        ("@pytest.mark.xfail(strict=True)\ndef test(): assert False", True),
    ],
)
def test_under_the_plugin_a_skip_fails_and_an_expected_failure_does_not(tmp_path, source, passes):
    (path := tmp_path / "test_case.py").write_text(f"import pytest\n{source}\n")
    command = [sys.executable, "-m", "pytest", "-p", "harness.skips", "--rootdir", tmp_path, path]
    done = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    assert (done.returncode == 0, "no browser" in done.stdout) == (passes, not passes), done.stdout
