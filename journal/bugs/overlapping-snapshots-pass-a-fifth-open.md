# Snapshots that overlap take a small mesh past a fifth of raw (open)

**Found by** `test_overlapping_snapshots_keep_a_small_bridge_under_a_fifth_of_raw`, which is still expected to fail. A model traced it.

**Cause.** A sensor holds one summons, for about 12 rounds. Meanwhile the next snapshot is ordered from each sensor singly, from up to 400 in a round.

**Attempts that failed.** These are the dearest rounds on 500 sensors, by how many rounds after the first the second snapshot is asked for.

| attempt | 1 | 5 | 8 |
|---|---|---|---|
| None | 25.4% | 28.2% | 26.9% |
| Orders go to a seventh of the mesh in a round | 20.5% | 22.4% | 22.7% |
| The second snapshot waits for a summons of its own | 17.5% | 17.5% | 17.5% |

Waiting passes the test, but breaks the ten minutes. On two seeds, a snapshot that was asked for one round after another still lacked 84 and 85 sensors after 23 rounds, where it is now done in 6.
Operators may ask for 12 at once. The last would wait over 130 rounds, and a sensor keeps its oldest readings for only 60 more. So it would trade dear rounds for lost readings.
A summons that names several rounds was not built.
