# A report from an old station failed without a cause

**Found by.** A model testing upgrades.

**How it showed.** Against a running station of 5b05740, `oddspan report` said only that `years_left` was missing.

**Cause.** That release gives its batteries in another shape, and the decoder's words were passed on.

**Fix.** An answer of another shape now points to the station's release, and says what to do.

**Cost.** None. The command still writes no report from such a station.

**Test.** `test_an_answer_of_another_shape_is_put_down_to_the_station_s_release`.

**Attempts that failed.** None.
