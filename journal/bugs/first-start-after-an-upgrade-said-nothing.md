# The first `up` on an early log of 0.1.0 passed over a next download's records in silence

**Found by** a model testing the operator's tools.

**How it showed.** The next download was put in together with the upgrade. As many records as the log had rounds were never played, and nothing was printed.

**Cause.** `up` compared the file with the log only if that held a revision 0.

**Fix.** The folder stands in for revision 0, and a note counts the records that are passed over.

**What no rule can know.** Those rounds hold no times, so nothing shows how far a download overlaps them. The file goes by the rounds'
numbers, as it did in that version.

**Test.** `test_the_first_start_on_a_log_without_revisions_says_what_it_passes_over`. No attempt failed.
