# Hundreds of pins cost a very deep mesh readings

**Open.** No fix has been tried.

**Found by** a model that followed up [a note on long plans](../shorter-summaries.md).

**How it shows.** With 300 pins among 400 sensors over 100 hops, one round is `incomplete`, and the next five lack 16 to 25 sensors. With 100 pins, which is the default limit, or with none, every round is complete.

**Likely cause.** A plan's length follows the trunk's room, but the watch list is added afterwards, and `plan_slots` ignores the length. This was not traced.

A sensor's state peaked at 4 KB in these runs. No case is known in which its own state passes [its part of the memory](../sensor-memory.md), so that has no test.

**Test.** `test_hundreds_of_pins_cost_a_mesh_of_100_hops_no_reading`, which is expected to fail.
