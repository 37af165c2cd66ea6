# A next download was taken for the last one, and lost records without a word

**Found by.** Two models testing upgrades, restores and alarms.

**How it showed.** A download with a new `start_time` lost as many records as the log had rounds: if both began with a row of zeros,
if it came with the upgrade, or if `up` was started once before `start_time` was edited. Records were also skipped after a rebuild from a
backup, and after `start_time` was deleted. A file was played twice if `missing` was mended together with `start_time`.

**Cause.** A file was known by a digest of its first record. That was written at every start, whether or not the file was played, and an
absent digest counted as a match. The digest and the file's place were kept in the cluster file, which no backup holds.

**Fix.** The digest is gone. Each verdict holds exact readings, so up to 32 rounds since the file's first are compared with it.

- If the file bears them out, it stays in its place, whatever its dates. A stuck gauge is no evidence, as it fits at any place.
- Any other file goes by its dates, or by the rounds' numbers if it has none. A note counts the records that are passed over.
- If `[readings]` changed and the last round does not contradict the file, the reading of it that skips fewer records wins.
- A file whose own dates begin after the log is always played.

The leader saves each new place as a note in the log, so backups hold it. Only `up` reads that.

**Cost.** A start reads up to 32 rounds and 96 records. The log has a new kind of note. The cluster file lost `first_record`, which was never released.

**What no rule can know.** The log holds only the top readings. Two files that agree in all that is compared are one file to it. Where those
readings never vary, a mended file cannot be told from a new one, and is played again with a note.

**Test.** `tests/launch/test_placing.py` crosses downloads, mended settings, restarts, restores and logs that were dated by the clock.
`tests/launch/test_next_download.py` has the equal first records and the lost cluster file.

**Attempts that failed.** [Earlier guesses](up-ignored-edits.md) went by times or digests. Taking any file that the log does not
contradict for the same one replayed records when its interval changed, as the file then has no readings in most of the old rounds.
