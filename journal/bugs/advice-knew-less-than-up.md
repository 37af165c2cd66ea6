# Clusters that were started by hand misplaced files that `up` placed rightly

**Found by** a model testing [the stations' advice](advice-compared-two-zones.md), and one testing next downloads.

**How it showed.** The `first_round` in the status repeated the records of an overlapping download that had a corrected zone or `start_time`.
And a corrected zone that closed a gap which the log had passed skipped an hour, with no hold.

**Cause.** A station compares two specimens, which share few records unless the files begin alike. Only `up` looked into the file.

**Fix.** A station that doubts a file sends the log's specimen to the waiting host. The host runs `up`'s rules, which are now in `sim/host/placing.py`, and
answers with the place if the readings bear it out. The status names that place, and the one by the dates as well, for new records that merely read the same.

**Cost.** A new field each way between hosts and stations. A start on a changed file waits for the host's search; one on an appended file does not.
Of 5,200 random cases with a known truth, 1,247 end wrongly or are held without need, where db56c4d had 1,724. But in 18 the status's first advice is worse than db56c4d's outcome:
17 skip records, up to 300, and one repeats a record. Thirteen have readings that repeat exactly, and five have other decimals along with corrected dates.
In all 18, `up` errs alike, and the status's second advice is no worse than before. The README lists this with [rounded files](rounded-and-redated-file.md).

**Tests.** `test_the_advice_repeats_no_record_of_an_overlap_that_is_dated_otherwise` and `test_no_host_starts_where_a_corrected_zone_closes_a_gap_that_the_log_has_passed`.

**Attempts that failed.** Taking `up`'s place always, and deleting the stations' rule, was worse in 54 of 1,600 random cases with a known truth. Where the readings
cannot decide, `up` goes by `start_time` and prints a note, while the stations' rule loses nothing.
Never advising to pass over more records than that rule does would mend 17 of the 18, and undo this fix in 341 others.
