# A track was summed up while late verdicts could still split it

**Found by** [the seeded records](../late-alarms.md), in 1 of 2,000 seeds.

**How it showed.** A sensor with an acknowledged alarm failed again for 100 rounds, and nothing paged.

**Cause.** Gaps and uncertain listings joined that failure to the spell before. A shuffled backlog made the track long, and its beginning was summed up as one told spell before the backlog could part them.

**Fix.** A beginning that a late verdict may still change is kept, up to 256 runs. On a lossy mesh, tracks in alarm can so be four times as long.

**Test.** Seed 91241 of `test_records_that_are_late_repeated_and_reordered_hide_no_damage_from_racing_operators`.
