# Hundreds of pins cost a very deep mesh readings

**Found by** a model that followed up [a note on long plans](../shorter-summaries.md).

**How it showed.** With 300 pins among 400 sensors over 100 hops, one round was `incomplete`, and the next five lacked 16 to 25 sensors. With 100 pins, which is the default limit, or with none, every round was complete.

**Likely cause.** The watch list makes a plan long, and so slow, and relays dropped a call once its answer would be late. This was not traced.

**Fix and cost.** The loss ended when relays began to pass on a late call that carries a plan, which was the fix for a distant deputy. `plan_slots` still ignores a plan's length.

A sensor's state peaked at 4 KB in these runs. No case is known in which its own state passes [its part of the memory](../sensor-memory.md), so that has no test.

**Test.** `test_hundreds_of_pins_cost_a_mesh_of_100_hops_no_reading`.
