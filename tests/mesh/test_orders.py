"""Orders that move a twig, when the old parent may not get its own."""

from oddspan.mesh.upkeep import Upkeep
from tests.mesh.scenes import router_of
from tests.sites import random_site


def keeper(router, node):
    while not router.route(node).trunk:
        node = router.parent[node]
    return node


def test_a_moved_twig_is_forgotten_where_its_value_was_kept_unless_it_stays_there(tmp_path):
    site = random_site(tmp_path, "strip", 3000, rounds=1, degree=16)
    router = router_of(site)
    orders = Upkeep(router, site.survey(0)).orders
    deep = [node for node in sorted(router.own) if not router.route(router.parent[node]).trunk]
    outcomes = set()
    for twig in deep[::25]:
        old, below = keeper(router, twig), frozenset(router.subtree(twig))
        if old == router.parent[twig]:
            continue
        router.retry([twig], ())
        orders.take_changes(1)
        orders.mail(orders.paths(), set(), after_outage=False)
        outcomes.add(moved := keeper(router, twig) != old)
        assert orders.left_behind() == ([(old, below)] if moved else [])
        orders.settle(set())
    assert outcomes == {True, False}
