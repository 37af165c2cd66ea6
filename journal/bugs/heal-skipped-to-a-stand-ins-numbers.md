# A heal skipped to the round numbers of a station that had been away

## Found by

A model testing the stations.

## How it showed

A partition left one wired gateway with the pair, and one with the third station. The pair's gateway was off for 20 s, so the other
side's clock got ahead. At the heal 20 rounds were saved as `refused`, all with one time. In one random run the next rounds were
dated up to 8.7 s in the future.

## Cause

There were three ways to the other side's numbers.

1. A gateway moved its clock on at the word of any station.
2. If the third station's last pending round began no earlier than the last saved one, it was kept, and the rounds before it refused.
3. That station kept its clock and its Answers after its gateway was started afresh. Had it led next, it would have used both.

## Fix and cost

1. A running gateway takes the clock only from the station that it obeys.
2. Pending rounds under taken numbers are all late, unless they go on for over two rounds beyond the log's time. So up to two more
   verdicts are kept apart, on a time for which the pair has its own.
3. A station that does not conduct goes back once no gateway that it hears is on its clock.

With the first alone, the case still showed in one run of three. With all, in none of five. The future dates were not
reproduced, before or after.

## Test

`test_a_gateway_forgets_its_clock_only_on_a_leader_s_word`, `test_the_log_skips_to_an_absent_station_s_numbers_only_for_a_time_that_the_pair_lacks`,
and the last of `tests/station/test_clocks.py`.

## Attempts that failed

None.
