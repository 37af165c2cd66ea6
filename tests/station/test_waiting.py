"""What waiting for one gateway may cost the others."""

from harness.known import known_issue
from harness.paper_mesh import ROUND_SLOTS
from tests.station.test_conductor import mend, paced, warm


@known_issue("a gateway that has just fallen silent is awaited for 90% of the round")
def test_a_silent_gateway_leaves_over_15_percent_of_the_round_for_saving():
    decision = paced(warm(), lambda gateway, ask: gateway.row != 1)[0]
    assert decision.decided_slot < 0.85 * ROUND_SLOTS


@known_issue("the mending gateway stays covered, and its doubts leave the round incomplete")
def test_a_repair_does_not_cost_the_other_gateways_the_pass_that_they_need():
    mesh = warm()
    for gateway in mesh.gateways:
        gateway.plan = next(iter(gateway.known))
    assert mend(mesh, [1500], 2 * ROUND_SLOTS).status == "partial"
