# The pair resolved an alert that only a lone station had seen

**Found by** a model testing the paging on running clusters.

**How it showed.** A station that was cut off raised a limit's alarm again for a strike. The pair then raised the same alarm for another sensor, and resolved the strike's alert.

**Cause.** Any alert that was older than its alarm's last saved rise was taken for one that the log had.

**Fix.** While a station is alone, its unsaved alert ends only if the log has that very rise.

**Cost.** If both sides raise an alarm again in different rounds, the lone station's alert fires until it is back, even after an acknowledgement.

**Attempts that failed.** Comparing only with the last saved rise kept an alert that both sides had sent, and that a later rise had replaced.

**Test.** `test_the_pairs_own_rise_of_an_alarm_resolves_no_other_that_a_lone_station_has_sent`.
