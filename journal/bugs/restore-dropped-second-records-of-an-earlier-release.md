# A restore lost the second records that 0.4.0 had judged

**Found by** a model testing upgrades.

**How it showed.** Six records from after a clock was set back had late verdicts under 0.4.0. After an upgrade and a restore, none came back.

**Cause.** 0.4.0 did not note which verdict a rival gave, and such a rival was taken for saved.

**Fix.** It is judged again. The log saves a verdict only once.

**Cost.** A verdict that 0.4.0 gave under another revision than its round's is followed by a second.

**Test.** `test_a_restore_brings_back_a_second_record_whose_verdict_the_spool_never_noted`.
