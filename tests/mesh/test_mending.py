"""Where the repair after the death of a relay or gateway falls short, though the survey is right."""

from harness.known import known_issue, symptom
from harness.mesh.radio_cost import THREE_YEARS_UC
from harness.scenes import event, played, power, routes_of, unreached
from harness.sites import random_site
from oddspan.protocol.life import projected_uc


@known_issue("the fallback cannot always carry all of a dead aggregator's cluster")
def test_whichever_sensor_of_the_spine_dies_costs_only_its_own_reading(tmp_path):
    site = random_site(tmp_path, "strip", 700, rounds=4, degree=14, seed=1)
    routes = routes_of(site)
    spine = [node for node in range(site.sensors) if routes[node].spine]
    lost = [unreached(played(site, event(site, 3, 0, "sensor_off", relay)).decisions[3]) for relay in spine]
    with symptom():
        assert lost == [{relay} for relay in spine]


def test_the_sensors_that_cover_for_a_dead_gateway_last_three_years(tmp_path):
    """With both gateways, the worst-off sensor spends a fifth of what three years allow."""
    site = random_site(tmp_path, "strip", 800, gateways=2, rounds=200, degree=14)
    meters = played(site, *power(site, [800], 5, 7, "off"), warmup=8).meters
    assert projected_uc(meters.loads, meters.basis).max() < THREE_YEARS_UC
