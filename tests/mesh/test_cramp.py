"""When a gateway starts its tree again."""

from oddspan.mesh.cramp import Cramp
from oddspan.mesh.routing.router import Router
from tests.mesh.routing import meshes


def test_orders_that_each_arrive_in_time_are_no_reason_to_start_again():
    cramp = Cramp()
    assert not any(cramp.note(number % 8 > 0, set(range(number, number + 7))) for number in range(40))


def test_one_stuck_order_asks_for_a_clear_gain_and_a_round_without_a_pass_for_any():
    stuck, passless = Cramp(), Cramp()
    shares = [(stuck.note(False, {3}), passless.note(True, set())) for _ in range(8)]
    assert shares[:7] == [(0, 0)] * 7
    assert 0 < shares[7][0] < 0.75 < shares[7][1] < 1


def test_a_tree_is_replanted_only_once_repairs_have_slowed_it_and_then_owes_its_orders():
    survey = meshes.survey_of([(node, (node + 1) % 41) for node in range(41)], 40)
    router = Router(survey, meshes.settings_for(survey, "packed"))
    first, slots = dict(router.parent), router.twig_slots
    assert not router.replant(0.95)
    router.bypass({int(survey.nodes[0])}, set())
    router.take_changes()
    detour = dict(router.parent)
    assert router.twig_slots > 1.5 * slots
    assert router.replant(0.67)
    assert (router.parent, router.twig_slots) == (first, slots)
    assert router.take_changes() >= {node for node in first if first[node] != detour[node]} != set()
    meshes.check(router, survey, "packed")
