# A lone station that was paused took a slow clock for the right one

**Found by** a model testing the stations, which saw it once.

**How it showed.** A lone station was paused for 15 s, and its gateway restarted meanwhile. The gateway's clock was 8 s slow. All rounds were then dated by that clock, until the other stations came back.
Pauses alone misdated nothing.

**Cause.** Of two clocks, the one that has kept step with the station's steady clock counts. But for a second after a pause, the station distrusted its steady clock, as a report may have waited.
It starts a restarted gateway within that second. So it chose the time nearest to the log's end, and later rounds continued that evenly.

**Fix.** A report says when it left at the earliest. One that has just left counts in full, however recent the pause.

**Cost.** None. A gateway of 0.4.0 does not say when its reports left.

**Test.** `test_a_lone_station_that_was_paused_dates_rounds_truly_though_one_clock_is_wrong`.
