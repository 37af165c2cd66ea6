# Many small revisions raise the radios' charge for a long while

**Found by.** A model testing the mesh.

**How it showed.** After 24 revisions that each moved some zeros by one step, 600 sensors drew 20% more over the next 45 rounds. On 6,000 it
was 16%.

**Cause.** A label names each sensor whose version is not as its cluster lists it. That adds about 2% to the bytes. Only a new schedule renews those lists,
so the gateway ends the shift after 30 rounds. Nearly all of the extra charge is for sending and announcing that schedule, and the bytes are then as before.

**Fix.** Open. An aggregator would have to get a new list within a shift, and its labels would have to say which list they mean.

**Cost.** None.

**Test.** `test_many_small_revisions_leave_the_radios_charge_as_it_was`, as a known issue.

**Attempts that failed.** These are on 6,000 sensors, over rounds 35 to 130. The aim is at most 2% more than without revisions, which is 266 µC.

| run | mean radio charge in µC | highest |
|---|---|---|
| No revisions | 260.7 | 1,514 |
| 24 revisions | 284.4 | 1,676 |
| The same, and long labels never end a shift | 274.7 | 1,762 |
| The same, and a label's versions take two bytes, which no real code can do | 271.2 | 1,452 |

So no better list or label can reach the aim. The first measured schedule waits for the letters, and so more of its cost falls into those rounds.
Sending it first would keep revised sensors out for longer. Once the shifts have changed, the rounds take 9.1% of raw with or without the revisions.

On the test's 600 sensors, never ending a shift for long labels took the mean of rounds 35 to 79 from 317 to 297 µC, against 263 without revisions. Over rounds 35 to 299 it was 291 either way, against 264.
