# A brief failure was forgotten before its crowd's was proved

**Found by** a model reading the limits of 0.5.0.

**How it showed.** Five hangers failed alike while their logger was away. Another failed to the same value for ten rounds. Hours later the logger's records proved the first five, and the sixth never paged.

**Cause.** Only the latest 20,000 readings in small crowds were kept to be [judged again](../marks-and-deadbands.md#failure-is-judged-in-hindsight). With 240 sensors in six groups, that is 40 minutes.

**Fix.** Nearly all of those rounds repeat the one before. A round that leaves the latest ones is now kept if a reading in it is new to the crowds, or has moved by d. So are the next, up to `on_rounds`, which is what a page needs.
Crowds that stand still take no room, however long the records are late.

**Not built.** Reading the old verdicts from the log has no bound on its work, and the index would be stuck meanwhile.

**Cost.** A checkpoint can grow by another 0.5 MB before it is compressed.

**What stays.** Those rounds are bounded too, at 20,000 readings. A member that creeps within one crowd by under d a round is no arrival.

**Tests.** `test_a_brief_failure_in_a_crowd_alarms_however_late_the_crowd_s_failure_is_known` and `test_old_readings_are_kept_only_where_a_member_came_to_a_crowd`.

**A cost that was mended.** The first version added up the sizes of all older readings in each round. `tune` on two days of 20 gauges took 24 s, against 17 s before, and on two weeks it passed a script's time limit. With a running total it takes 11.0 s, against 10.3 s. Each pair ran once, side by side.
