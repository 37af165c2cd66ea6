"""Fixtures for the tests that load small sites of tables."""

import pytest
import tomli_w

from oddspan.readings import sheet
from oddspan.site.load import load_site

CLEAN = {
    "site.toml": """\
name = "Clean"
[channels.strain]
resolution = 0.1
k = 1
threshold = 1.1
[channels.vibration]
resolution = 0.001
k = 1
top = 2
sample_uc = 230
""",
    "sensors.csv": """\
sensor,channel,x,y,z,zero
H1,strain,1250.5,-16,60,12.5
Süd 2,strain,1275.125,16,61,
007,vibration,1300,0,62.5,0
V4,vibration,1325,0,62.5,0
""",
    "gateways.csv": "gateway,x,y,z\nG,1200.5,0,60\n",
    "links.csv": "a,b,loss\nH1,G,0.05\nSüd 2,H1,0.125\n007,Süd 2,0\nV4,007,0.5\n",
    "readings.csv": """\
round,sensor,value
0,H1,612.5
0,Süd 2,-1020.3
0,007,4.125
0,V4,1.5
2,H1,1234.5
2,007,
""",
    "events.csv": "round,second,action,a,b,value\n1,0.07,sensor_off,H1,,\n0,2.5,link_loss,,,0.25\n",
}


@pytest.fixture(autouse=True)
def cache_folder(tmp_path_factory, monkeypatch):
    folder = tmp_path_factory.mktemp("cache")
    monkeypatch.setenv("XDG_CACHE_HOME", str(folder))
    return folder / "oddspan" / "sites"


@pytest.fixture
def clean():
    return dict(CLEAN)


@pytest.fixture
def site_with(tmp_path_factory):
    """Loads the clean site with some files replaced: `links_csv=text`, or None to leave one out."""

    def load(**changes):
        folder = tmp_path_factory.mktemp("site")
        for name, text in (CLEAN | {name.replace("_", "."): text for name, text in changes.items()}).items():
            if hasattr(text, "write_parquet"):
                text.write_parquet(folder / name)
            elif text is not None:
                (folder / name).write_bytes(text if isinstance(text, bytes) else text.encode())
        return load_site(folder)

    return load


@pytest.fixture(params=[sheet.BATCH_CELLS, 5])
def load(request, site_with, clean, monkeypatch):
    """Loads readings under the given [readings] settings."""
    monkeypatch.setattr(sheet, "BATCH_CELLS", request.param)

    def load(text, **settings):
        site = site_with(
            readings_csv=text, site_toml=clean["site.toml"] + tomli_w.dumps({"readings": settings})
        )
        site.notes = "\n".join(site.check())
        return site

    return load
