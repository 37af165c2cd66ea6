import re

import numpy as np
import pytest

from oddspan.cli import sites
from oddspan.site.load import load_site
from oddspan.site.tune import tune
from tests.sites import random_site


def tuned(folder, readings, **query):
    channels = {"strain": {"k": 4, "threshold": 33, **query}}
    site = random_site(folder, "star", readings.shape[1], readings=readings, channels=channels)
    return tune(site, list(range(len(readings))))[0]


def healthy(seed):
    rng = np.random.default_rng(seed)
    return np.rint(rng.triangular(-300, 0, 300, 400) + rng.normal(0, 3, (6, 400)))


def test_the_table_counts_what_brute_force_counts(tmp_path):
    readings = healthy(0)
    readings[2, :9] = np.nan
    result = tuned(tmp_path, readings)
    gaps = np.sort(np.abs(readings[:, :, None] - readings[:, None, :]), axis=2)
    assert 4 in result.outliers and 33 in result.thresholds_steps
    for k, counts in result.outliers.items():
        assert counts == pytest.approx([(gaps[:, :, k] >= d).sum() / 6 for d in result.thresholds_steps])


@pytest.mark.parametrize("seed", range(3))
def test_the_suggestion_flags_the_odd_sensors_even_beside_a_wild_one(tmp_path, seed):
    readings = healthy(seed)
    readings[:, 7], readings[3:, 50], readings[:, 90] = 10**6, 1500, -1100
    suggestion = tuned(tmp_path, readings).suggestion
    assert suggestion.flagged == [7, 50, 90]
    assert suggestion.others_steps < suggestion.threshold_steps < 700


def test_on_healthy_readings_the_suggestion_flags_nothing(tmp_path):
    result = tuned(tmp_path, healthy(5))
    suggestion = result.suggestion
    assert suggestion.flagged == []
    assert result.outliers[suggestion.k][result.thresholds_steps.index(suggestion.threshold_steps)] == 0


@pytest.mark.parametrize(
    "readings", [[[5.0] * 30], [[1.0, 9.0]], [[1.0, np.nan]], [[-(2.0**31), 0, 2.0**31 - 1]]]
)
def test_degenerate_channels_get_a_suggestion_if_they_have_two_readings(tmp_path, readings):
    suggestion = tuned(tmp_path, np.array(readings)).suggestion
    if np.isnan(readings).any():
        assert suggestion is None
    else:
        assert suggestion.threshold_steps > suggestion.others_steps


def test_the_command_names_the_cracked_hangers_and_a_threshold_to_paste(tmp_path, capsys):
    sites.new(tmp_path, generated=True)
    sites.tune(tmp_path, rounds=8)
    site, said = load_site(tmp_path), capsys.readouterr().out
    assert all(site.names[crack.sensor] in said for crack in site.cracks)
    assert 15 <= float(re.search(r"Suggested: k = 10, threshold = (\S+)", said)[1]) <= 40
