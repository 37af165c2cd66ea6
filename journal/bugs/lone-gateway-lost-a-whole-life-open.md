# A lone wired gateway gave the median of a part after a life without a disk

**Found by** a model testing the fix for read-only disks.

**How it showed.** A site's only gateway answered 16 of a block's 22 rounds while it could write nothing, and restarted. The block got the median of the other six, with no gap. Another model saw neither a median nor a gap after such a gateway had lost its folder.

**Cause.** The stations name the last round that they were answered. Each life of a lone gateway has a clock of its own, and `_last_lost` can date only a round whose clock the file knows.

**Fix and cost.** It is open, and no cure was tried. The stations could give that round's time with its name.

**Test.** `test_a_file_that_lacks_a_whole_life_costs_that_block`.
