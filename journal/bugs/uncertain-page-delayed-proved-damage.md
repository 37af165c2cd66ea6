# An uncertain page delayed the page of earlier, proved damage

**Found by.** `python -m benchmarks.late_alarms --crowded --first 35000167 --seeds 1`, among fresh seeds. It fails alike on 2c98d2ff, before failed members were judged in hindsight.

**How it showed.** On a partitioned mesh, S8 was a certain outlier from tick 127 to 131. The late verdicts that proved it only `confirmed` its acknowledged alarm.
The page came 52 verdicts after it was due.

**Cause.** Partial verdicts from around tick 182 came first. They lacked a member that had failed alike, so they listed S8 as uncertain, at the same value, and that paged.
The sound readings between the two had not come, so both seemed one spell. An uncertain mark excused earlier, certain readings within d, although it could still fall.

**Fix.** An uncertain mark excuses no certain reading from before it. A course is also read again when a fuller verdict changes only a listing's certainty.
The price is a second page at the same value, if an operator has acknowledged the uncertain one and a backlog then proves `on_rounds` earlier readings.

**Tests.** `test_proved_damage_pages_though_a_later_uncertain_page_has_shown_its_value`, and the seed in `test_members_that_fail_alike_hide_no_other_in_whatever_order_their_records_come`.
