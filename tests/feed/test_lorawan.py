"""The manual's site of LoRaWAN devices, which send at unrelated moments."""

import json
import re
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from harness.feeds import Bench, readings, wired_site
from harness.made_servers import chirpstack
from oddspan.cli.sources import add_source
from oddspan.site.load import load_site

PAGE = Path(__file__).parents[2] / "docs/lorawan.md"
START_S, ROUND_S = 1805961600, 600


def test_a_declaration_is_proposed_from_an_uplink_whose_key_is_no_channels_name(tmp_path):
    folder, sample = wired_site(tmp_path / "site").folder, tmp_path / "uplink.json"
    decoded = {"microstrain": 601, "temperature": 4, "battery": 3.6}
    sample.write_text(json.dumps(chirpstack("H1", "2026-03-25T08:00:00+00:00", decoded)))
    add_source(sample, folder, topic="mqtt://broker/application/+/device/+/event/up", yes=True)
    (source,) = load_site(folder, live=True).settings.sources
    assert (source.value_column, source.temperature_column) == ("microstrain", "temperature")


def test_each_round_waits_for_every_device_and_no_uplink_is_held_or_late(tmp_path):
    folder = wired_site(tmp_path / "site").folder
    (folder / "site.toml").write_text(re.search(r"```toml\n(.*?)```", PAGE.read_text(), re.DOTALL)[1])
    phases_s = [-299, -200, -70, -1, 0, 90, 200, 299]
    with closing(Bench(tmp_path / "feed", load_site(folder, live=True), now_s=0, connects=False)) as bench:
        judged = []
        for round, device in [*np.ndindex(4, 8)][4:]:  # The first record sets the rounds' times.
            bench.now_s = START_S + round * ROUND_S + phases_s[device]
            decoded = {"strain": 600 + round, "temperature": 4, "battery": 3.6}
            uplink = chirpstack(
                f"H{device + 1}", datetime.fromtimestamp(bench.now_s, UTC).isoformat(), decoded
            )
            bench.hear((f"application/pier/device/{device}/event/up", json.dumps(uplink)))
            judged += bench.run(1)
            bench.save()
        judged += bench.run(60)
        bench.save()
        assert [readings(each) for each in judged] == [[6000] * 4, [6010] * 8, [6020] * 8, [6030] * 8]
        assert not bench.late and not bench.warning
