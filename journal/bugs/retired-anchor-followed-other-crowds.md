# A slack hanger that was put back had no alarm if other crowds had taken its own one's place

**Found by** a model reading the fix for [a retired sensor's steps](retired-home-in-old-steps.md).

**How it showed.** While it was retired, all other gauges got new zeros, or it came back in another channel. Its value was unchanged, and the sound hangers now read like it. No alarm rose.

**Cause.** Its anchor moved with the crowds, whatever had moved them, and whichever channel's they were.

**Fix and cost.** After new zeros for more than k, or in another channel, the anchor counts only if the crowds are seen to lie where they did. If they do not, a mended
gauge in a channel of several crowds gets an alarm that asks for a reset.

**Test.** `test_new_zeros_of_others_while_it_is_retired_do_not_move_its_home` and the two tests after it, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
