# `up` refused a download whose `[readings]` changed a second time

**Found by** a model testing the operator's tools.

**How it showed.** Three dated downloads stated intervals of 600, 1,200 and 3,600 s. The third was said to need a new data folder.
So was one with a third `first_row` or `time_format`.

**Cause.** A revision must keep a file's rounds, and that was checked by reading the new file with the last download's settings.

**Fix.** At a start no host has begun to play, so the file's rounds go by the new settings, as they did at a setting's first change.
`oddspan revise` checks as before. It costs nothing.

**Test.** `test_each_of_three_downloads_may_state_its_own_interval`. No attempt failed.
