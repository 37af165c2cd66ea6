# A lone station's verdicts were lost or misdated if it dated rounds otherwise than the pair

**Found by** a model testing the stations.

**How it showed.** A revision moved `time_zone` while c was down, and c was then the only one left. All its 23 verdicts were saved as
`refused`. With the zone moved the other way they were saved, but an hour off. Verdicts were lost too if only the pair lacked the readings file.

**Cause.** A draft that was older than the saved round of its number was taken for a sign of another clock, even if the readings had given its
time. And a verdict under a borrowed revision was dated by the log's revision.

**Fix and cost.** Times from the readings make no draft late, and an offer says which kind it has. A withheld verdict is dated by the borrowed revision.
An offer is one byte longer.

**Test.** `test_no_verdict_is_late_for_a_time_that_the_readings_give`, `test_a_lone_station_dates_a_verdict_by_the_borrowed_revision`.

**Attempts that failed.** None.
