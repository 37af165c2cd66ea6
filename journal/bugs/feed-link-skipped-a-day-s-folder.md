# A link that moved through dated folders lost a day without a warning

**Found by** a model testing the feed's rotation rules.

**How it showed.** While the feed was stopped, the link went from `2027-01-07/pier.csv` by way of the 8th to the 9th. No record of the 8th was judged.

**Cause.** The search ended at the folder in which the old content was found.

**Fix.** Folders beside that one whose names differ from it only by a date count as one folder with it. Those that differ by another number may be other loggers', and do not.

**Cost.** At such a rotation, up to 256 of those folders are listed. They are now the ones that changed last.

**Test.** `test_a_link_s_missed_day_is_read_in_its_dated_folder`.
