# A file with only its head passed for a later one

**Found by** a model playing fresh seeds of the feed's trials.

**How it showed.** Seed 79190085 of the feed's trials saved H7's value as H6's.

**Cause.** The feed had seen only a file's head. Two rotations later, a new file had the same head and the same inode, so the old cursor went on in it. The copies in between then lay after it in the stream, and the next file without a header took theirs.

**Fix.** A cursor that has no record is not continued once another file has come after it. The file is read from its top, as the stream's latest.

**Test.** `test_a_later_file_with_the_inode_and_the_head_of_an_empty_one_hands_on_its_own_head`, and that seed.
