# A file that was moved out of a fed folder was still read, and a `.bak` in it was not

**Found by** a model testing the fixes of the feed.

**How it showed.** A file of temperatures was moved to a folder beside the fed one, and its new lines were still judged as strain. A rotation to `pier.bak` lost its unread lines, with a warning.

**Cause.** [The search for rotated files](fed-folder-lost-what-was-rotated-out-of-it.md) took any move for a rotation, and kept only copies outside the folder.

**Fix.** A file that keeps its name and has no successor has been taken out. A copy within the folder is read under any name.

**Cost.** None is known.

**Test.** `test_a_file_that_is_moved_out_of_a_fed_folder_under_its_own_name_is_left_alone`, `test_a_fed_folder_s_file_is_found_under_a_name_that_is_no_table_s`.
