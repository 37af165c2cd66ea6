"""A revision's tables mean what they meant to the release that saved them.

The archive holds over 500 small sites with odd tables, drawn at random: titles, rows of units, loose quotes,
extra columns, and many spellings of numbers. Each has what that release's own code read from it. The files'
bytes are written as Latin-1.
"""

import json
import zlib

import numpy as np

from harness.upgrade.archives import unpack
from oddspan.site.files import SiteFiles
from oddspan.site.load import open_files


def test_every_table_that_a_release_accepted_is_read_as_it_was(tmp_path):
    saved = json.loads((unpack("tables.tar.xz", tmp_path) / "tables.json").read_text())
    assert len(saved) > 500
    for each in saved:
        packed = {name: zlib.compress(text.encode("latin-1")) for name, text in each["files"].items()}
        site = open_files(SiteFiles("site", packed))
        nodes = np.arange(len(site.names))
        read = {
            "names": site.names,
            "sensors": site.sensors,
            "positions": site.positions(nodes).tolist(),
            "zeros": site.zero.tolist(),
            "links": [column.tolist() for column in site.links(nodes)],
        }
        assert read == each["read"], each["files"]
