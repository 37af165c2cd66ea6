"""Neither a host nor a sensor's reports grow with the number of revisions."""

import gc
import zlib

from harness.sites import edit_site, random_site
from oddspan.mesh.config.layouts import MeshLayout
from oddspan.sim.share import Share, Staging
from oddspan.site.files import SiteFiles
from oddspan.site.history import History, SiteRevision
from oddspan.site.load import load_site


def test_a_host_starts_after_hundreds_of_resurveys_and_keeps_one_layout(tmp_path):
    """Two meshes touch, and a sensor is replaced each time."""
    history = History.begin(site := random_site(tmp_path, "strip", 24, gateways=2))
    for number in range(1, 300):
        tables = {
            name: site.files.content(name).replace(b"S7,", b"N%d," % number) for name in site.files.packed
        }
        files = SiteFiles("site", {name: zlib.compress(table) for name, table in tables.items()})
        history = history.then(SiteRevision(number, files))
    share = Share(history.site, Staging("detector"))
    assert sum(map(bool, share.installer.commission().values())) == 26
    assert sum(isinstance(each, MeshLayout) and each.site in history.sites for each in gc.get_objects()) == 1


def test_sensors_that_were_each_revised_once_all_carry_one_stamp(tmp_path):
    history = History.begin(site := random_site(tmp_path / "site", "strip", 24))
    for number in range(1, 25):

        def zeroed(rows, number=number):
            return [row | {"zero": int(place < number)} for place, row in enumerate(rows)]

        folder = edit_site(site.folder, tmp_path / "edit", sensors=zeroed)
        history = history.then(SiteRevision(number, load_site(folder, need_readings=False).files))
    expected = Share(history.site, Staging("detector")).installer._config.expected(range(24))
    assert {(each.valid_from, each.calibration.version) for each in expected.values()} == {(1, 1)}
