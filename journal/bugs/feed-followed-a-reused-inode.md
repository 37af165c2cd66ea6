# A feed followed another logger's file that had got its own file's inode

**Found by** a model testing the feed's rotation rules.

**How it showed.** `pier.csv` held only its header and was deleted. A new `deck.csv` with the same header got its inode and was judged, with a false alarm.

**Cause.** An equal inode and an equal head passed for proof under any name, but file systems give a freed inode to the next file.

**Fix.** Where no record shows it, a moved file needs the inode and a name that a rotation gives. One with only the inode and the head is named in the warning.

**Cost.** A file in which the feed had seen no record, and which is moved to a name such as `pier-1.csv`, is named and not read, unless earlier copies were named alike.

**Test.** `test_a_file_with_only_the_fed_one_s_inode_and_head_is_named_but_not_read`.
