# After a revision, ties among the furthest readings ignore `sensors.csv`

**Found by.** A model testing the mesh.

**How it showed.** Ten gauges saturated at one value, and a revision reversed the rows. `furthest` had the first eight by the old rows. Its
values were true.

**Cause.** Relays keep eight readings for each limit, and break ties by sensor number. They are not told the rows' order.

**Fix.** Open. The station would have to ask for the values of the other sensors beyond the limit whenever the eighth ties, which costs a
further pass.

**Cost.** None.

**Test.** `test_ties_among_the_furthest_go_by_the_rows_of_the_revision`, as a known issue.

**Attempts that failed.** None was made. Sorting the eight at the station would mend their order, and not which they are.
