# A forgotten download in another UTC offset let the next play records twice

**Found by.** A model testing downloads suspected it, and a model fixing them reproduced it.

**How it showed.** Records 0 to 3 and 8 to 11 were played, and then the forgotten 4 to 7, from before summer time. A file of all records then had 8 to 11 played again.

**Cause.** A file in another offset was taken for a correction of the played times, so the tally was begun anew.

**Fix.** Where both files name their zones, the tally stays if the operator has the whole file played, or if it lies wholly before the last played record.

**Cost.** If a corrected zone moves new records back into played times, downloads are asked about until they have passed those.

**Test.** `test_a_forgotten_download_from_before_summer_time_does_not_let_the_next_play_twice`.

**Attempts that failed.** None.
