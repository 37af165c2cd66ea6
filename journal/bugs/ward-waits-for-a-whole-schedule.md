# An absent gateway's mesh can wait for a whole schedule

**Open.** No fix has been tried.

**Found by** the model that [designed the takeover](../planned-takeover.md). Another model reproduced both cases.

| case | how it shows | cause | test that is expected to fail |
|---|---|---|---|
| Deaths have cut the mesh in two | 36 sensors of 225 are out for about 57 rounds | A ward has one deputy. The other neighbour takes the far part in only as lodgers | `test_a_ward_that_is_cut_in_two_is_served_from_both_sides_within_20_rounds` |
| All stations restart before a deputy has the deposit | All 187 sensors are still out after 20 rounds | The stations do not save deposits | `test_a_deputy_serves_within_20_rounds_though_all_stations_have_lost_the_deposit` |
