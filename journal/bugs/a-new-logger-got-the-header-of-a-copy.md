# A new logger's first file got the header of another logger's rotated copy

**Found by** a model testing the feed.

**How it showed.** `south/strain.csv` began without a header, and was read under that of `north/strain.csv.1`. So was `strain-2.csv`, once `strain-1.csv` had been a copy of `strain.csv`. H5's values were saved as H1's.

**Cause.** Unless the source declared a `header`, two guesses from names alone still counted: a lone copy in any other folder, and any further numbered file.

**Fix.** Both are deleted. A copy lends its header only from within the file's own folder, and a numbered file counts as a copy only when the original has just lost its content. Other lines without a header are held, and the warning says to set `header`.

**Cost.** A feed that first starts after a rotation into a neighbouring folder holds the live file, if that has no header, until the source declares one. No test and none of 120 fresh seeds of `benchmarks.feed_trials` needed either guess.

**Test.** `test_a_new_logger_s_headless_file_gets_no_header_from_another_s_copy` and `test_a_headless_file_beside_a_lone_copy_is_held_until_its_header_is_declared`.
