# Damage that went unseen before the upgrade can be taken for a home (open)

**Found by** a model testing [the fix for unseen damage](edge-of-unseen-damage.md).

**How it shows.** Seven hangers failed alike under 0.2.0, which raises no alarm. After the upgrade one fell further, was raised, and came back
among them. Its alarm cleared. It stands if this version has played every round.

**Cause.** Not traced. Most likely the crowds are first counted in this version's rounds, when the damage is already one of them.

**Test.** `test_so_does_one_whose_damage_came_before_the_upgrade` is expected to fail. No fix was tried.
