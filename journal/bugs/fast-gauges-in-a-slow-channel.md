# Two fast gauges in a slow channel made the availability 5%

**Found by.** A model testing the clients.

**How it showed.** Nothing was missed, and all were compared every 20 minutes. The report said that monitoring had not resumed.

**Cause.** A channel rested only while all of its sensors did.

**Fix.** It also rests while no more than k are due, if the others were compared when they last gave a reading. Slow sensors that never meet
in a round are thus still a gap.

**Cost.** None.

**Test.** `test_a_channel_rests_while_too_few_are_due_if_the_others_were_compared`.

**Attempts that failed.** None.
