# `replace-station` promised no loss beside a damaged survivor

**Found by.** A model testing the operator's tools.

**How it showed.** With one flipped bit in the only copy it said `No saved round is lost`. The new station never got
past that round, so nothing was saved again.

**Cause.** The command never read a record, and catching up cannot pass a damaged one.

**Fix.** The command copies the log, and refuses at a record that none can read.
`--accept-loss` puts a placeholder there, under the old digest. Cutting the log at the damage was rejected: one bit
could cost years. The command now takes as long as catching up did, and an earlier release takes a placeholder for
damage.

**Test.** `tests/log/test_replacement.py`, `test_the_only_survivor_has_a_damaged_round`.
