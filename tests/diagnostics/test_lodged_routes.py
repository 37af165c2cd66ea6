"""A sensor that another gateway has taken in is shown by that gateway's chart."""

from harness.charts import charted, show
from harness.scenes import event
from harness.sites import random_site
from harness.web.fake import served
from harness.web.helpers import http


def test_a_foreign_sensors_route_leads_to_the_gateway_that_serves_it(tmp_path):
    site = random_site(tmp_path / "site", "chain", 60, gateways=2, degree=6, rounds=150)
    assert site.members(0).tolist() == list(range(15))
    a, b, _ = site.links(range(9, 15))
    pairs = zip(a.tolist(), b.tolist(), strict=True)
    cut = [event(site, 30, 0, "link_loss", *pair, 1) for pair in pairs if min(pair) < 9 or max(pair) == 60]
    with served(site, tmp_path) as cluster:
        show(cluster, *charted(site, *cut))
        hops = http.get(f"{cluster.urls[0]}/api/routes", params={"sensor": "S9"}).json()["routes"]
    assert (hops[0]["sensor"], hops[-1]["parent"]) == ("S9", "G1")
