# The first `up` on an early log of 0.1.0 passed over a next download's records in silence

**Found by** a model testing the operator's tools.

**How it showed.** The next download was put in together with the upgrade. As many records as the log had rounds were never played, and nothing was printed.

**Cause.** `up` compared the file with the log only if that held a revision 0.

**Fix.** The folder stands in for revision 0. A dated file that contradicts the log's outliers is played from its first record, or from
where it overlaps them. Any other goes by the rounds' numbers, with a note unless the outliers bear it out.

**What no rule can know.** Those rounds hold no times. An overlap without outliers is played again, and so is a file in which most of them were mended.

**Test.** `test_the_first_start_on_a_log_without_revisions_plays_another_download_whole`.

**Attempts that failed.** The first fix only printed how many records were passed over.
