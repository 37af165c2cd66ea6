# Brief growth within a reordered backlog did not rise

**Found by** [the seeded records](../late-alarms.md), in 4 of 2,000 seeds.

**How it showed.** The sensor had an alarm, and that had paged. But a few listings in a backlog that came reversed or shuffled showed much more, and no rise showed as much.

| cause | fix |
|---|---|
| Listings that came before the alarm rose were not in its trail | A sensor without an alarm keeps its last listings, and its first rise judges them |
| A spell rose by the listing that came last, which could be another spell's | It rises by one of its own |
| Growth counted from the listing that happened to complete the spell | After each late verdict it counts from the listing at which the spell was due, if that is less. A start that no page has shown is given up when that listing moves |
| A full trail forgot any listing, and cut the next one off from all before it | It forgets one among equals, and cuts only where that would change the next |

**Cost.** Up to eight times `on_rounds` listings for each suspect sensor, in memory and in checkpoints. A reordered backlog can page more often than its records would have in time.

**Test.** `test_brief_growth_within_a_reordered_backlog_rises_as_it_would_have_in_time` and `test_a_brief_overload_after_slight_damage_is_paged_in_whatever_order_its_backlog_comes`.

**What stays open.** In 1 of 2,000 seeds the alarm had last risen at a distance of 1,394 behind a late logger, and of 1,392 in time. One listing of a later row had grown by just 1,392, so only in time was that row complete.
No fix was tried. `test_growth_that_would_only_just_have_risen_in_time_rises_behind_a_late_logger` is expected to fail.
