# Where links fade, `check` overstated the share of raw

**Found by.** A model reviewing the journal.

**How it showed.** `check` predicted up to two fifths more bytes than the mesh sends once it has settled, and warned of a site that takes 15%.

| sensors on a strip, and their loss | a run, from round 60 | before | a schedule planned for fades | now |
|---|---|---|---|---|
| 400, 7%, three sites | 24%, 25%, 29% | 30%, 29%, 33% | 27% on the first | 24%, 25%, 30% |
| 400, 3% | 15% | 20% | 15% | 16% |
| 1,800, 3% | 7.6% | 10.4% | 8.7%, with 2.4% of the readings lost | 7.5% |

Run and trial had the same fades here, as in the test below, so this shows only that the bias is gone. A trial is one draw: three seeds of the
fades gave one site 15.3%, 16.1% and 17.8%.

**Cause.** The trial began after the census, on the installer's wary schedule. So it measured rounds that a real mesh has only at its start.

**Fix.** Where links fade, the trial plays the real start, and measures at least 24 rounds after the first measured schedule has settled.

**Cost.** `check` takes longer on a site with `burst_slots`: 26 s for 18 with 400 sensors, and 43 s for 14 with 1,800, on a loaded machine.

**Test.** `test_check_predicts_the_share_of_raw_where_links_fade`.

**Attempts that failed.** Installing a schedule that trusts the survey and expects fades. It is as quick as before, but its cold start
lost readings, which `check` then warned of.
