# Unread lines were lost when a link moved to the next day's file

**Found by** a model that fed the forms of public loggers.

**How it showed.** Six rounds were refused, with no warning.

**Cause.** Only the link's own folder was searched.

**Fix.** A cursor records its link's target. Folders within and beside the file's are searched too, and a file whose copy is not found is named.

**Cost.** None is known.

**Test.** `test_the_file_that_a_link_has_left_is_read_to_its_end`.

**Attempts that failed.** The first rule for names [took other loggers' files for copies](neighbours-rotated-file-was-judged.md).
