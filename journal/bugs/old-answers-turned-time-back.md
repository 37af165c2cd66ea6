# A returning host's old Answers turned the log's time back

**Found by** the model that merged the fixes, when it ran the script for [rounds dated in the future](rounds-dated-in-the-future.md) again.

**How it showed.** One host was cut off, and ran on while the other was down for 30 s. After the heal, time went back by 31 s in 12 of 14 runs, with every clock right.
The script's timing lies within a second of the limit, so it had passed before.

**Cause.** The host still answered its last five rounds, which were dated back from the round that the stations saw begin. The first lay more than a round and 10 s
before the log's end, and that was taken for clocks that had been set back.

**Fix and cost.** With hosts, only the round that was seen can show that. The earlier ones follow the log's end a second apart, or share the time that there was. So they are dated later than the host played them, and several can have the same time.
Real gateways are not touched: one that returns ahead is started afresh.

**Test.** `test_the_old_answers_of_a_host_that_ran_on_through_a_standstill_turn_no_time_back`.

**Attempts that failed.** A second apart in every case put the last ones up to 3 s in the future.
