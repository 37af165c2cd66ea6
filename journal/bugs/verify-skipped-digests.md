# `verify` called a backup sound that no station could use

**Found by.** A model testing the operator's tools.

**How it showed.** With one flipped bit in the row `disks`, `verify` exited with 0, and a station set the file aside.

**Cause.** It never read that row. Nor did it check pending rounds or late records.

**Fix.** It checks them all. `backup` still goes on beside a damaged pending or late record, which no station needs.

**Test.** `test_verify_checks_every_digest`.
