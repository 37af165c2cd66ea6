"""A batch of medians from the station's door to the log."""

import random

import pytest

from harness.archives import unruly_batches
from harness.log.stations import Stations
from oddspan.archive.notes import medians_id
from oddspan.station.median_saver import MedianSaver


@pytest.mark.parametrize("seed", range(6))
def test_each_batch_is_saved_once_and_no_station_says_so_sooner(seed):
    rng, stations, savers = random.Random(seed), Stations(seed), {}
    batches = [each for each in unruly_batches(seed, 5, 100, 60) if each.rows]
    unsaved, coming = [], list(batches)

    def offer():
        if coming and rng.random() < 0.05:
            unsaved.append(coming.pop())
        for name in stations.running():
            node = stations.machines[name].replica_node
            saver = savers.setdefault(node, MedianSaver(node, lambda: None))
            for batch in [each for each in unsaved if saver.offer(each)]:
                assert medians_id(batch) in [note.id for note in stations.notes]
                unsaved.remove(batch)

    while coming:
        name, fault = rng.choice("abc"), rng.choice([stations.kill, stations.isolate])
        fault(name)
        stations.run(rng.uniform(0, 4), offer)
        stations.heal()
        stations.start(name)
        stations.run(rng.uniform(0, 4), offer)
    assert stations.run_until(lambda: not unsaved, 30, offer) is not None
    assert sorted(note.id for note in stations.notes) == sorted(map(medians_id, batches))
