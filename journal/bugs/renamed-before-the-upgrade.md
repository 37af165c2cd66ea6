# A channel's new name, just before the upgrade, cleared a slack hanger's alarm

**Found by** the property test of the alarms, when a model had it change versions in the middle of a site: 1 of 700 seeds.

**How it showed.** A hanger was hidden among the deck's readings. Its channel was renamed under 0.2.0, and the upgrade came before `off_rounds` more had been judged. The alarm then cleared.

**Cause.** Version 0.2.0 took a new name for another channel. The upgrade carried that over as a change of the sensor itself, which ends an alarm.

**Fix and cost.** Such a cause is carried over only if the present rules find it too. Version 0.2.0 had dropped the home, so a mended gauge can need a reset.

**Test.** `test_a_revision_just_before_the_upgrade_ends_an_alarm_only_if_it_changed_that_sensor`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
