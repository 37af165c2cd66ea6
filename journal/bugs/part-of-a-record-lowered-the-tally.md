# A part of a record made a later download look filled in

**Found by.** A model testing the fixes to downloads and baselines.

**How it showed.** Of three downloads of one unchanged file, the third was refused, as the second had begun inside a round.

**Cause.** The second file's counts replaced those that had been played, also for the records that it passed over.

**Fix.** The tally keeps the greater count.

**Cost.** None.

**Test.** `test_a_record_of_which_a_download_had_only_a_part_is_not_taken_for_filled_in`.

**Attempts that failed.** None.
