"""What a census measures."""

import numpy as np
import pytest
from scipy.special import expit, logit

from harness.scenes import played
from harness.sites import random_site, site_with_hubs
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.timetable import CENSUS_ROUNDS, Timetable


@pytest.mark.parametrize("seed", range(2))
def test_probes_do_not_collide_so_a_link_without_loss_shows_none(tmp_path, firmware, seed):
    site = random_site(tmp_path, "disc", 150, rounds=CENSUS_ROUNDS, degree=60, loss=0, seed=seed)
    played(site)
    censuses = [firmware[node]._census for node in range(site.sensors)]
    assert all(tried.bit_count() > 8 for each in censuses for tried in each._tried)
    assert all(each._heard == each._tried for each in censuses)


def measured(graph, true_loss, rng, probes=16, spell=1):
    """After a census whose probes share their fates in spells of so many."""
    estimates = Estimates(graph)
    estimates.counts[0] = probes
    estimates.counts[1] = spell * rng.binomial(probes // spell, true_loss)
    return estimates


def graph_of(site):
    return Graph(site.survey(0), Timetable.of(site.round_slots, site.extent))


def both_ways(graph, values):
    return np.where(graph.tails < graph.heads, values, values[graph.reverse])


@pytest.mark.parametrize("spell", [1, 4])
@pytest.mark.parametrize("error_logits", [0.5, 1.5])
def test_losses_are_known_better_than_by_a_fixed_trust_in_the_survey(tmp_path, error_logits, spell):
    graph, rng = graph_of(site_with_hubs(tmp_path, 600, 1)), np.random.default_rng(0)
    errors = both_ways(graph, rng.normal(0.5, error_logits, len(graph.heads)))
    true_loss = expit(logit(graph.surveyed) + errors)
    estimates = measured(graph, true_loss, rng, spell=spell)
    lost = estimates.counts[1] + estimates.counts[1, graph.reverse] / 2
    overruled = estimates.counts[1] / 16 - 0.2  # Any estimate needs this, to shun a link that works one way.
    rivals = [
        np.maximum((weight * graph.surveyed + lost) / (weight + 24), overruled) for weight in (0, 3, 6, 12)
    ]
    own, *others = (np.mean((each - true_loss) ** 2) for each in (estimates.loss(), *rivals))
    assert own < min(others)


def test_a_few_poor_links_among_even_ones_stand_out(tmp_path):
    graph, rng = graph_of(random_site(tmp_path, "strip", 400, degree=12)), np.random.default_rng(0)
    poor = both_ways(graph, rng.random(len(graph.heads)) < 0.01)
    believed = measured(graph, np.where(poor, 0.5, graph.surveyed), rng).loss()
    assert believed[poor].min() > np.percentile(believed[~poor], 99)


def test_without_a_census_the_survey_is_believed(tmp_path):
    graph = graph_of(site_with_hubs(tmp_path, 200, 1))
    assert Estimates(graph).loss() == pytest.approx(graph.surveyed)
