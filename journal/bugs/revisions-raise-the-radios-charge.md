# Many small revisions raise the radios' charge for a long while

**Found by.** A model testing the mesh.

**How it showed.** After 24 revisions that each moved some zeros by one step, 600 sensors drew 20% more over the next 45 rounds. On 6,000 it
was 16%.

**Cause.** Not traced.

**Fix.** Open.

**Cost.** None.

**Test.** `test_many_small_revisions_leave_the_radios_charge_as_it_was`, as a known issue.

**Attempts that failed.** None was made.
