import shutil
import subprocess
from pathlib import Path

import pytest


@pytest.mark.skipif(shutil.which("promtool") is None, reason="the alerts' tests need promtool on PATH")
def test_the_example_alerts_fire_as_their_own_tests_say():
    command = ["promtool", "test", "rules", "alerts.test.yml"]
    done = subprocess.run(command, cwd=Path(__file__).parents[2] / "deploy", capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
