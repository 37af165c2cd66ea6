# Members that fail to where an alarmed one reads raise no alarm

**Found by** a model reading the project's own stated limits.

**How it shows.** One hanger is slack and in alarm. Five more fail to the same value at once, and nothing pages.

**Cause.** A reading with k others near it is no outlier, and a mesh sends no other values. The first alarm stays, and limits find such
damage.

**Attempts.** Nothing was tried now. 0.3.0 followed the crowds, and [cleared real damage](../latched-alarms.md) by it.

**Test.** `test_members_that_fail_to_where_an_alarmed_one_reads_raise_an_alarm` is expected to fail.
