# A feed that started before its file existed judged another logger's rotated file

**Found by** a model testing the feed's rotation rules.

**How it showed.** `logs/readings.csv` did not exist yet. Five records of `logs/span2/readings.csv.1` were saved, with a false alarm. 0.4.0 was right.

**Cause.** While the fed file had never been seen, a name alone made a file in any subfolder its copy.

**Fix.** Subfolders are searched only once the fed file has appeared. One that has shown a file of the fed name by then is another logger's.

**An attempt that failed.** Reading no subfolder without proof, and only naming its files, removes the guess. But it loses a first file that is
rotated into `old/` before the feed sees it, which seed 55 of the trials requires. If the logger writes its header only once, all later records are held too.

**Still open.** If the other logger has shown only its fresh copy, the disk is byte for byte as after such a first file, so no rule can get both right. The copy is judged.
`test_a_subfolder_s_logger_that_shows_only_a_rotated_file_gives_no_copy` is expected to fail.

**Cost.** An unseen first file waits for the logger's next.

**Tests.** `test_a_subfolder_s_own_logger_gives_no_copy_to_a_file_that_was_never_seen`, `test_a_subfolder_s_logger_that_was_never_seen_either_gives_no_copy`.
