# A download without dates was placed though two places fitted

**Found by.** A model reviewing the journal.

**How it showed.** Of 7,944 mostly troubled downloads, 55 were misplaced without a question, so records were skipped or judged twice. Most
had no dates, and readings that stick or repeat.

**Cause.** A file that began with the played values was taken for the last file, grown. If those values recur, a wholly new file begins with
them too.

**Fix.** A file without dates is known only by a played record that occurs once in it. Otherwise the operator is asked. On the same 2,000
lives, 28 of 7,978 downloads are still misplaced. Each of those equals a sound download in every time and value that it shares with the log:
it is the same file again, or its times were moved onto records with the same values, or both its times and its values were altered. No rule
can tell the last kind from a true next download, short of asking about every download. It stays among the known issues.

**Cost.** 3,025 of those downloads are asked about, where 2,873 were. A host asks too when it restarts on such a file that has grown.

**Test.** Three cases of `test_a_download_in_doubt_is_asked_about_and_an_offered_answer_plays_each_record_once`.
`test_the_last_file_with_later_times_and_other_values_is_not_played_again` shows what is left.

**Attempts that failed.** None.
