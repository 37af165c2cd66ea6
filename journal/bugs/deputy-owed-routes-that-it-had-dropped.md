# A deputy stopped with an error after a hand-back

**Found by** a model that played hand-backs from a deputy without a deposit.

**How it showed.** On a strip of 300, the gateway's firmware raised a `KeyError` twelve rounds after its neighbour was back, which ended the run.

**Cause.** A schedule that was announced for both meshes starts even if the ward has been handed back meanwhile. Until then the deputy can change it, as when links fade, and so can owe routes to the former ward.
At the start it dropped those routes, and went on owing them.

**Fix.** It drops the debt with the routes. That costs nothing.

**Test.** `test_a_deputy_owes_no_routes_to_an_adopted_mesh_that_it_has_handed_back`.
