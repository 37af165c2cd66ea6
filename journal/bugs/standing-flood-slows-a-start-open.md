# Open: a standing flood of alarms makes a start slow

**Found by** a model testing under load.

**How it shows.** 2,000 outliers had stood for 400 rounds when a station started without `derived.sqlite`. It served no alarms for 54 s, and used 49 s of CPU. 0.4.0 used 13 s. Nothing was lost or wrong.

**Cause.** Such a start judges every round since the last checkpoint. Checkpoints are 2,880 rounds apart, however many outliers those list. Why a round costs more than in 0.4.0 was not profiled.

**Left to try.** Save a checkpoint after a number of listings too, which would make the log grow faster in a flood. No attempt was made.

**Test.** `test_a_standing_flood_leaves_a_start_without_a_snapshot_little_to_judge` counts those listings, and is expected to fail.
