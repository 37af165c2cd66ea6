# Open: sensors that are all but cut off do not go to the next gateway

**Found by.** A model testing the mesh.

**How it showed.** Eight sensors had sound links to the next mesh. Behind links that failed one way, they stayed out for all of 550 rounds.
Behind links that lost 90%, they lost most readings for over 200. Wholly cut off, they are back in about 70. 0.4.0 does no better.

**Cause.** This was read, not traced. A sensor keeps one helper, and its own mesh's hails replace the other's. And the 32 and 16 rounds
after which it is hailed and taken in must follow each other, so one reading that gets through begins them anew.

**Fix.** Open. The fix to try is to count a share of the rounds, and to keep a helper that has taken a reading.

**Cost.** None.

**Test.** `test_sensors_that_are_all_but_cut_off_go_to_the_next_gateway`, as a known issue.

**Attempts that failed.** None was made.
