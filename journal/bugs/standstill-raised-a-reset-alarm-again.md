# After a standstill, a sound backlog raised a reset alarm again

**Found by** a model testing the feed.

**How it showed.** A late verdict on a round from before a gap of over 1,000 rounds counted that round's readings anew.

**Cause.** It was named by another clock than its round, which the alarms take for other readings.

**Fix.** The spool keeps where each clock began, and a late verdict bears its round's name.

**Cost.** A row for each clock.

**Test.** `test_a_late_verdict_from_before_a_standstill_has_its_round_s_name`.
