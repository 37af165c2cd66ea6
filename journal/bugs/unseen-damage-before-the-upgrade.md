# Damage that went unseen before the upgrade was taken for a home

**Found by** a model testing [the fix for unseen damage](edge-of-unseen-damage.md).

**How it showed.** Seven hangers failed alike under 0.2.0, which raises no alarm. After the upgrade one fell further, was raised, and came back
among them. Its alarm cleared. So it did if the alarm was active at the upgrade.

**Cause.** The crowds were first counted in this version's rounds, when the damage was already one of them. The only earlier values were those
of the last old round. For a sensor that was on its way to an alarm, that was its damaged value.

**Fix and cost.** Old rounds still make the events that they made, but their crowds and values are gathered as those of new rounds are. A home from
before the upgrade is in question while its channel has a new crowd. Working out an old round now takes about as long as a new one.

**Tests.** `test_so_does_one_whose_damage_came_before_the_upgrade` and the next, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
