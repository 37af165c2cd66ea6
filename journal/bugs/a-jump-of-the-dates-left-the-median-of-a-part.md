# A jump of the dates erased a mesh's medians, or left the median of a part

**Found by** a model testing the archive.

**How it showed.** A wrong `time_zone` was undone a few rounds later. If it lay to the east, finished blocks had neither a median nor a gap. If it lay to the west, a block kept the median of 11 of its 50 readings.
After a forgotten download, the two blocks that it shared with its neighbours kept the median of one reading in four.

**Cause.** A sensor keeps its medians in order, so it drops the later ones when the date goes back, sent or not. And it gives the median of a block that a jump has cut as a whole one, which outranks the gap that it gives when the block recurs.

**Fix.** The host, which alone knows the rounds' times, follows a file's dates. Before they go back, it reads every sensor out by cable, also one that is off.
It records each block that a jump cuts, and when a round falls in one again, it gives a gap that outranks any median. So does a block that it had to read out, as was the case for unsent ones before.
A block that was played from end to end and read out earlier keeps its median, so a download that bears a wrong date cannot turn weeks of sound medians into gaps.

**Other options,** neither of which was run. A lower rank for a cut block's median would let the gap of a later reboot replace it. A gap for every block that recurs is simpler, but a download that is played twice would lose all its medians.

**What failed.** The first fix took a block to recur only if the round before lay in another. Seeded changes of zone showed, in 2 of 100 runs, that the dates can go back into a block that the sensors have just closed.

**Cost.** No message and no flash has changed. A host's checkpoint has the last round's time and the last 1,000 cut blocks.
A download that is played twice loses the blocks amid which it begins and ends.

**What is left.** Rounds that no file dates are not followed, as their times are estimates. Nor are cuts from before the upgrade known. A new block to which the dates go back is still the gap `no_clock`.

**Tests.** tests/medians/test_jumps.py. Its seeded test draws changes of zone, and holds each block against its readings.
