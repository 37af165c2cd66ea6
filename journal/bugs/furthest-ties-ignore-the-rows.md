# After a revision, ties among the furthest readings ignored `sensors.csv`

**Found by.** A model testing the mesh.

**How it showed.** Ten gauges saturated at one value, and a revision reversed the rows. `furthest` had the first eight by the old rows. Its
values were true.

**Cause.** Relays keep eight readings for each limit, and break ties by sensor number. They are not told the rows' order. A feed's verdicts had the same mistake.

**Fix.** The station works out the *rivals*: the sensors beyond the limit whose values it lacks, that relays would have dropped in a tie, and that come before
the eighth in the roster. While there are any, the round is in doubt. The next query names up to 64 ties, and watches the first 16 rivals. So a few ties are all named,
and a whole channel at the end of its scale floods no relay. Each further query asks for four times as much. The firmware and the form of a query are unchanged.
A feed has all values, and sorts them by the roster.

**Cost.** None unless a revision has reordered the rows and over eight readings are beyond one limit. Such a round can take a further pass, and is `incomplete` if there is
no time for that. With 300 sensors that all tie it took two passes in place of one, and with 100 ties behind 180 other readings it took three.

**Test.** `test_ties_among_the_furthest_go_by_the_rows_of_the_revision`, and its twin in `tests/feed/test_judge.py`. The check of every played round now holds `furthest` to the roster's order too.

**Attempts that failed.** None. Sorting the eight at the station would mend their order, and not which they are.
