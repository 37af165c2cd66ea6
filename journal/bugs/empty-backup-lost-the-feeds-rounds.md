# After the restore of a backup without rounds, a running feed judged nothing again

**Found by** a model testing restores.

**How it showed.** The lost rounds and their alarm stayed lost.

**Cause.** Such a backup has no end to note, so the end of the pending verdicts was taken for it.

**Fix.** The feed [reads what the log covers](../feed-accounting.md).

**Cost.** None is known.

**Test.** `test_a_backup_without_rounds_gets_them_all`.

**Attempts that failed.** None.
