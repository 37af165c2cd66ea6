# Over a hundred close sensors that are added at once join slowly (open)

**Found by.** A model testing revisions.

**How it showed.** 40 rounds after the revision, 111 of 200 sensors were covered.

**Cause.** Far more ask to join than there are slots. And a sensor that overhears a parent which does not list it never knocks at other doors.

**Fix and cost.** None yet.

**Test.** The one in `tests/mesh/test_new_gateways.py` that is expected to fail.

**Attempts that failed.** Knocking after eight rounds without a way covered 178 of the 200. That is short of the mark, and it was not scored.
