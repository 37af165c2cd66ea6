# Open: gauges that are compared at each upload are said not to alarm

**Found by** a model testing [the warning about slow gauges](slow-gauges-in-turn.md), which brought this bug.

**How it shows.** Eight slow gauges recorded at the same times. Two were live, and six were uploaded every six intervals. Before each upload, the status said that the two could not alarm, though one had.

**Cause.** The warning waits for three of the sensors' intervals, however late the channel's other readings usually come.

**Left to try.** Add the lateness of the channel's recent late verdicts to that wait. No attempt was made.

**Test.** `test_gauges_that_are_compared_at_each_upload_get_no_warning_before_the_next` is expected to fail.
