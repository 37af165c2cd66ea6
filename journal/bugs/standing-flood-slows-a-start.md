# A standing flood of alarms made a start slow

**Found by** a model testing under load.

**How it shows.** 2,000 outliers had stood for 400 rounds when a station started without `derived.sqlite`. It served no alarms for 54 s, and used 49 s of CPU. 0.4.0 used 13 s. Nothing was lost or wrong.

**Cause.** Such a start judges every round since the last checkpoint. Checkpoints are 2,880 rounds apart, however many outliers those list. Why a round costs more than in 0.4.0 was not profiled.

**Fix.** A checkpoint is also due after 100,000 listings, at about 25 µs each. But it holds up to 256 listings of each outlier, so at that spacing a large flood's checkpoints would outweigh its rounds.
So it also waits for half as many listings as the last one had bytes. With 2,000 outliers for 400 rounds, a start then judged 29 rounds in 1.9 s. The notes took 1.9 MB, with the events, beside 4.3 MB of rounds.
By the same figures, a start judges for at most 9 s with 2,000 outliers, and 28 s with 6,000.

**Test.** `test_a_standing_flood_leaves_a_start_without_a_snapshot_little_to_judge`.
