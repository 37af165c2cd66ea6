import asyncio
from types import SimpleNamespace

from oddspan.exceedances import register
from oddspan.history import snapshot
from oddspan.station import process
from oddspan.station.replica_thread import LogExchanged
from oddspan.web import sensor_values


def test_no_cache_outlasts_records_that_have_changed_under_their_digests(tmp_path, monkeypatch):
    lives = []

    async def serve(*_):
        lives.append({each.name for each in tmp_path.iterdir()})
        if len(lives) == 1:
            raise LogExchanged(same_digests=True)

    for name in (caches := {snapshot.FILE, sensor_values.FILE, sensor_values.PLACES, register.FILE}):
        (tmp_path / name).touch()
    monkeypatch.setattr(process, "_serve", serve)
    monkeypatch.setattr(process, "load_site", lambda *_, **__: "site")
    asyncio.run(process._live(SimpleNamespace(site=None, gateways=0), "a", tmp_path, None))
    assert lives == [caches, set()]
