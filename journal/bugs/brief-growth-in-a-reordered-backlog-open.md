# Brief growth within a reordered backlog may not rise again

**Found by** [the seeded records](../late-alarms.md), in 4 of 2,000 seeds.

**How it shows.** The sensor has an alarm, and that has paged. But a few listings in a backlog that came reversed, shuffled or after a
later failure show much more, and no rise shows as much.

**Cause.** Growth is measured from what was paged, which here was a later reading. And listings that came before the alarm rose are not
in its trail.

**Attempts.** Judging each listing between its neighbours in time, and keeping the worse ones, removed most such cases. Keeping a trail
for sensors that have no alarm yet has not been tried.

**Test.** `test_brief_growth_within_a_reordered_backlog_rises_as_it_would_have_in_time` is expected to fail.
