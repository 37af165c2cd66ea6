# Slow gauges that report in turn are never compared

**Still open:** their damage pages nobody unless it passes a limit. Only the clean status is fixed.

**Found by** a model testing the feed. 0.4.0 has it too.

**How it showed.** Eight gauges in `due_seconds` reported in turn, two in each round, with k = 2. Their channel was `too_few` in 40 of 40 rounds.
A gauge at 10 d raised nothing, and the status had no warning.

**Cause.** A reading is compared only within its round. `due_seconds` excuses the missing sensors, so no alarm of absence rose.
And `cannot_alarm` went by the settings alone, which do not say when each gauge records.

**What is fixed.** `web/uncompared.py` follows the saved rounds and late verdicts. In a channel with slow sensors, it finds those whose readings have gone
uncompared for three of the channel's longest intervals. `cannot_alarm`, the dashboard's banner and `can_alarm` say so. A gap between two readings counts as
one interval at most, so an outage gives no warning. Nothing new is stored: a start reads the end of the log again.

**Tests.** `tests/web/test_uncompared.py`. The open bug is `test_a_damaged_gauge_is_listed_though_slow_gauges_report_in_turn`.

**Cost.** A station of a site with `due_seconds` reads each verdict once more, and at a start up to 12,000 rounds and as many late verdicts. Other sites pay nothing.

**Ways to judge those readings, which were considered but not built.**

- Carrying a reading forward to later rounds compares values from different loads and temperatures. The verdict would no longer be exact for its round.
- A late verdict gathers the readings of one round only, so it has the same two.
- A smaller k in a sparse round answers another query, and two readings that differ are both outliers.
- Longer rounds for one channel would be sound, but need a new stored verdict and new rules for delays.

The alarms' chronology could not give the warning. It coarsens old coverage, and so can lose the one round in which a channel was compared.
