# `up` passed over a numbered next download after a log without times

**Found by** a model testing upgrades.

**How it showed.** The first `up` after an upgrade was on a download that counted from round 0 again, with its own `start_time`. As many records as the log had rounds were passed over, with a note.

**Cause.** Other readings with dates were played from the first only if the file had times.

**Fix and cost.** A changed `start_time` counts as well. So [the same file is played again](rounded-and-redated-file.md) if it gets a `start_time` and other gauge factors at once.

**Test.** `test_a_numbered_download_with_its_own_start_time_is_played_whole_after_a_log_without_times`. No attempt failed.
