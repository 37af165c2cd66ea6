# An interrupted run mixed its files with an earlier run's

**Found by** a model testing the operator's tools.

**How it showed.** After Ctrl-C near a run's end, `rounds.jsonl` was new and the alarms were old. The report then omitted a crack that every round flagged.

**Cause.** Each file was replaced as it was fetched.

**Fix.** All are written in the run's own folder and then renamed, and an interruption does not stop the renaming. That needs room for both runs
at once. SIGKILL between two of the renames could still mix them. So the earlier run's other files are now deleted first, then
`rounds.jsonl` is swapped, and then the rest follow. A kill leaves some files of one run, and a reader names the one that it lacks.

**Test.** `tests/launch/test_results.py`.

**What was dropped.** Removing `rounds.jsonl` first would close that gap too, but a program that polls the file would find it gone.
