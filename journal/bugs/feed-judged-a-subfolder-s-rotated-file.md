# A feed that started before its file existed judged another logger's rotated file

**Found by** a model testing the feed's rotation rules.

**How it showed.** `logs/readings.csv` did not exist yet. Five records of `logs/span2/readings.csv.1` were saved, with a false alarm. 0.4.0 was right.

**Cause.** While the fed file had never been seen, a name alone made a file in any subfolder its copy.

**Fix.** A subfolder in which the running feed has seen a file of the fed name is another logger's.

**An attempt that failed.** Reading no subfolder until the fed file is seen, and only naming its files, removes the guess. But it loses a first file that is
rotated into `old/` before the feed sees it, which seed 55 of the trials requires.

**Still open.** If the feed has seen neither logger's live file, the other's fresh copy looks just like such a first file, and is judged.
`test_a_subfolder_s_logger_that_was_never_seen_either_gives_no_copy` is expected to fail.

**Cost.** None.

**Test.** `test_a_subfolder_s_own_logger_gives_no_copy_to_a_file_that_was_never_seen`.
