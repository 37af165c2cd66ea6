"""A bug in anything that a station derives from its log ends neither the station nor that work."""

from unittest.mock import patch

import pytest

from harness.web.fake import FakeBackend, served
from harness.web.helpers import answered, eventually, small_site
from oddspan.api.columns import ValueColumns
from oddspan.api.periods import Periods
from oddspan.archive.service import StationArchive
from oddspan.history.histories import VALUE_BLOCK
from oddspan.site.load import load_site
from oddspan.web.uncompared import UncomparedSensors


@pytest.mark.parametrize(
    ("owner", "method", "job"),
    [
        (ValueColumns, "file", "file the values"),
        (UncomparedSensors, "_waited_in_vain", "find the sensors that go uncompared"),
        (Periods, "learn", "learn the rounds' times"),
        (StationArchive, "_is_empty", "keep the archive"),
        (FakeBackend, "offers", "fetch histories and snapshots"),
    ],
)
def test_a_station_outlives_a_bug_in_following_its_log_and_tries_again(tmp_path, caplog, owner, method, job):
    caplog.set_level("INFO", "oddspan.runtime.trouble")
    with (small_site(tmp_path).folder / "site.toml").open("a") as settings:
        settings.write("[readings]\ndue_seconds = {strain = 300}\n")
    with served(load_site(tmp_path / "site"), tmp_path) as cluster:
        with patch.object(owner, method, side_effect=ZeroDivisionError):
            cluster.save(outliers=[2], times=VALUE_BLOCK + 1)
            eventually(lambda: f"cannot {job}; trying again" in caplog.text)
            assert answered(f"{cluster.urls[0]}/api/alarms")["alarms"]
        eventually(lambda: f"can {job} again" in caplog.text)
