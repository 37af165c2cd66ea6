# Compressed rotations held the feed up

**Found by** a model testing the feed, in the fix for [a change amid a file](a-change-amid-a-file-was-not-read.md).

**How it showed.** Three files of 49 MB were compressed as `.bz2` at one time. Another logger's rounds were then 5 to 22 s behind for over a minute.

**Cause.** The files were summed in turn, 4 MB at a time, and only the last one stayed unpacked. So each step unpacked a whole file.

**Fix.** A compressed file is summed whole, while it lies unpacked for reading. Leaving such files out would miss a change amid one. Keeping each unpacked would take the disk space that compression had saved.

**Cost.** The sum adds little to the unpacking, which still holds the feed's thread, as in 0.5.0.

**Test.** `test_files_that_are_compressed_at_once_are_not_unpacked_again_for_their_sums`.
