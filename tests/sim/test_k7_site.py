"""Measured traces, through harness/k7_site.py, to what the medium's links lose."""

import numpy as np
import pytest

from harness import k7_site
from oddspan.sim.links import LossyLinks
from oddspan.site.load import load_site


@pytest.fixture
def converted(tmp_path, monkeypatch):
    def convert(rows):
        """A row is hour, sender, listener, channel and delivery. Returns the site and its true losses."""
        lines = [
            f"2018-01-11T{hour:02}:00:00.0,{a},{b},{channel},-70,{pdr},100"
            for hour, a, b, channel, pdr in rows
        ]
        (tmp_path / "k7").write_text(
            "\n".join(["{}", "datetime,src,dst,channel,mean_rssi,pdr,tx_count", *lines])
        )
        monkeypatch.setattr("sys.argv", ["k7_site", str(tmp_path / "k7"), str(tmp_path / "site")])
        k7_site.main()
        site = load_site(tmp_path / "site")
        links = LossyLinks(*site.links(np.arange(site.sensors)))
        for event in site.events:
            links.apply(event)

        def loss(sender, listener, frequency):
            ends = site.number(f"N{sender}"), site.number(f"N{listener}")
            return np.mean([not links.spares(*ends, slot, frequency) for slot in range(4000)])

        return site, loss

    return convert


def test_a_testbeds_trace_keeps_its_losses_by_direction_and_frequency(converted):
    good = (0, 1), (1, 0), (0, 2), (2, 0), (1, 2)
    rows = [(hour, a, b, channel, 1) for hour in (1, 2) for a, b in good for channel in range(11, 27)]
    rows = [row for row in rows if row[:4] not in [(2, 0, 1, 14), (2, 1, 0, 14)]]
    _, loss = converted([*rows, *((1, 2, 1, channel, 0.6) for channel in range(11, 27))])
    losses = [loss(0, 1, 3), loss(1, 0, 3), loss(0, 1, 4), loss(1, 2, 3), loss(2, 1, 3)]
    assert losses == pytest.approx([0.5, 0.5, 0, 0, 0.7], abs=0.03)


def test_links_that_a_running_mesh_lists_only_upward_and_only_while_in_use_work_both_ways(converted):
    site, loss = converted([(1, 2, 7, "", 0.64), (1, 3, 2, "", 1), (2, 3, 7, "", 0.81), (3, 4, 3, 12, 1)])
    assert (site.names[site.sensors], site.home.tolist()) == ("N7", [0, 0, 0])
    losses = [loss(2, 7, 0), loss(7, 2, 9), loss(2, 3, 5), loss(7, 3, 5), loss(3, 4, 8)]
    assert losses == pytest.approx([0.2, 0.2, 0, 0.1, 0], abs=0.03)
