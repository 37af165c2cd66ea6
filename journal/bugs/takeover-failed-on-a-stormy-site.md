# A takeover failed on a large, stormy site (open)

**Found by.** A run of the reference sites.

**How it showed.** On `storms-2` with seed 9777, one of two gateways is off from round 450 to 500. Some 2,400 to 4,400 of 6,000 sensors were
out all that time, and about 1,000 still were in the last 20 of 600 rounds. No verdict was wrong. At 9f9f331c the same site had nearly all sensors
back within ten rounds or so, and a settled coverage of 0.967 in place of 0.852.

**Cause.** Not traced. It came with 4559dd4d or c8229e98, which may have caused it, or only moved the random draws.

**Fix.** None yet.

**Cost.** None.

**Test.** None, as it has shown only in a run that takes a quarter of an hour.

**Attempts that failed.** None has been made.
