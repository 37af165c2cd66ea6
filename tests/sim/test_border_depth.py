from oddspan.sim.border import Border, Crossing


def test_a_quiet_claim_allows_for_the_hops_from_one_border_to_the_other():
    chain = {node: [peer for peer in (node - 1, node + 1) if 0 <= peer <= 6] for node in range(7)}
    sent = {}
    border = Border({0: 0, 6: 2}, sent.__setitem__)
    assert border.sound(chain) == {1: 0, 2: 1, 3: 2, 4: 1, 5: 0}
    # Node 0 may send in slot 10, so node 1 in slot 11, and node 5 in slot 15.
    border.receive(0, Crossing(promise=2 * 10), now=0)
    border.publish(0, quiet_until=100)
    assert sent[2].quiet == 15
