# In short rounds, aggregators went to rest for want of a call that could not reach them

**Found by** `test_a_mesh_of_several_hops_is_covered_in_rounds_of_a_second`.

**How it showed.** A chain of ten in rounds of a second lost six sensors from round 27 on, on each of four seeds.

**Cause.** The final call leaves in slot 85 of 100, and gets four hops far. Aggregators beyond took its absence for their gateway's.

**Fix.** Where the timetable leaves a call no time to arrive, it is enough that the parent has taken the report. The four seeds now lose nothing.

**Open.** No new plan reaches those aggregators. The same test's disc of 100 lacks two thirds of its sensors for another cause: the timetable gives the cells 16 slots, and keeps 32 for a trunk that this mesh does not have.
Seven other timetables were tried, with 25 to 45 slots for the cells. The best covered 98 of 100 on average, but none made over 16 of 40 rounds `complete`, and none was kept. In rounds of 3 s, two such discs lose nothing.
