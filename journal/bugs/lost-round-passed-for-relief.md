# A round that lost the strained sensors passed for relief

**Found by** a model that traced why [spares](stranded-cargo.md) delayed the repair of a mesh that was cut but for one link.

**How it showed.** The gateway kept the broken schedule for over 120 rounds, while nine sensors kept dropping out.

**Cause.** A shift ends early after 30 rounds running in which many values come by name. A round that lost those values altogether began the count anew, unless it lost half of the mesh.

**Fix.** Sensors that have only just gone missing keep the count from being cleared. They do not advance it.

**Cost.** A shift can end sooner where strain and losses take turns.

**Test.** `test_a_shift_ends_early_though_some_rounds_lose_a_strained_minority`.
