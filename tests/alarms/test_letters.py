"""The sensors that await a revision's letter."""

import tracemalloc

from harness.station.port import revised
from oddspan.alarms.letters import AwaitedUpdates
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.history import History
from oddspan.site.load import load_site
from oddspan.site.model import ranges_of


def two_revisions(folder, spans, edits):
    write_generated(folder / "site", Bridge(spans))
    old = load_site(folder / "site")
    return old, revised(History.begin(old), folder / "new", edits).site


def test_every_sensor_with_a_new_resolution_awaits_its_letter_on_a_large_site(tmp_path):
    old, new = two_revisions(tmp_path, 12, {"resolution = 0.01": "resolution = 0.02"})
    (updates := AwaitedUpdates()).revise(old, new)
    assert updates.waiting == ranges_of(old.channel_of == 1)


def test_a_revision_of_a_large_site_takes_the_rules_a_few_bytes_a_sensor(tmp_path):
    old, new = two_revisions(tmp_path, 200, {"threshold = 20.0": "threshold = 16.0"})
    updates = AwaitedUpdates()
    tracemalloc.start()
    try:
        updates.revise(old, new)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert not updates.waiting and peak_bytes < 20 * old.sensors
