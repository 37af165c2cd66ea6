from datetime import UTC, datetime

import pytest

from harness.feeds import Bench, Logger, wired_site

START_S = datetime(2027, 3, 25, 8, tzinfo=UTC).timestamp()


@pytest.fixture
def path(tmp_path):
    (tmp_path / "logger").mkdir()
    return tmp_path / "logger" / "pier.csv"


@pytest.fixture
def begin(tmp_path, path):
    """Gives a feed of `path` or of other sources, and a logger whose record `at` is being taken."""
    benches = []

    def begin(*sources, at=0, more="", columns=None, round_seconds=30, start_s=START_S, **options):
        site = wired_site(tmp_path / "site", 8, round_seconds, more, columns)
        now_s = start_s + at * round_seconds
        benches.append(Bench(tmp_path / "feed", site, *sources or [path], now_s=now_s, **options))
        return benches[-1], Logger(site, start_s)

    yield begin
    for bench in benches:
        bench.close()
