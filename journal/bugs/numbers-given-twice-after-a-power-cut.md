# After a power cut, round numbers can still be given twice

**Found by** the model that let [gateways keep their rounds](second-survivor-reused-numbers.md).

**How it shows.** Station a has pending rounds, and is down or cut off as every real gateway restarts. Others judge new readings under the same numbers.
The log has room for one verdict under each, and the other is late. On real processes with a damaged file `round`, 5 of 5 new verdicts were not saved.

**Cause.** A pair does not go by the gateways' files, as it would refuse the rounds of a station that is only cut off. Nor does a backup, from which the log may begin again,
or a log that has accepted a loss since. A file that is lost, damaged or old says nothing. Nor does one that is dated before the lone station's last saved round,
as by a slow gateway that had obeyed a station that was cut off or had missed rounds. A model testing that on real processes lost 10 of 10 verdicts.

**Test.** `test_nor_if_the_station_that_used_it_had_missed_rounds` with a slow clock, `test_nor_by_a_pair_while_the_station_that_used_it_is_cut_off` and `test_nor_on_a_backup_or_if_the_gateway_has_lost_its_folder` are expected to fail.

**Attempts that failed.** None was made beyond that fix.

**Closed** by [names and numbers](../round-numbers.md). Only the pair gives numbers, and a verdict that gets none is saved as late.
