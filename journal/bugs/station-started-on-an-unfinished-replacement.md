# A station spread the placeholders of an interrupted `replace-station`

**Found by** a model fixing [the repeat of that command](repeated-accept-loss-forgot-its-gaps.md).

**How it showed.** `--accept-loss` was interrupted after it had written a placeholder, and the station was started without a repeat.
The placeholder spread, though no loss had been named. If it stood for a revision, that revision's rounds could not be read.

**Cause.** The command checks and reports its placeholders at its end. Until then the folder looked like any backup.

**Fix and cost.** The write of each placeholder sets `unfinished` in the table `meta`, and the command's last write clears it. A station does not start on such a
folder, and says to repeat the command. The repeat then always copies and checks the log, if a survivor has one. Other stores do not get the key.

**Test.** `test_no_station_starts_on_what_an_interrupted_try_has_given_up`.

**Attempts that failed.** None. A damaged note does not show its id, so it cannot be known for a revision before the later records are copied.
