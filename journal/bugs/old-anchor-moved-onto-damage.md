# One round in which crowds could not be matched moved an old anchor onto damage

**Found by** a model testing the fix for [two possible homes](old-damage-taken-for-home.md).

**How it showed.** A hanger had no saved value for 130 rounds, and returned slack among the deck's readings. In that round 15 others were missing. Its next alarm cleared in the deck.

**Cause.** An anchor is drawn anew once its crowds have not matched for 60 rounds. The rounds in which no value was saved counted toward those.

**Fix and cost.** Only rounds with its value count. If it is drawn anew after such a gap, the sensor has two possible homes, and its next alarm needs a reset.

**Test.** `test_an_old_anchor_is_not_moved_onto_damage_while_others_are_missing`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
