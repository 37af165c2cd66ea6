# A large revision raised false alarms

**Found by** a model reading the project's records.

**How it showed.** New zeros for all 6,000 sensors take five rounds of letters. The few that are covered meanwhile look
sparse, and those listed for three rounds alarmed.

**Cause.** A listing counted though the stations knew that their own revision kept the other sensors away.

**Fix and cost.** A listing that the waiting sensors could explain does not take the last step to an alarm, unless the
sensor's own value has leapt. Damage in those rounds alarms when the letters are through, or have stopped for 3 rounds. If it has
reached another crowd by then, it raises nothing.

**Test.** `test_the_few_that_have_their_letters_raise_no_alarm_for_looking_sparse` in `tests/alarms/test_proof.py`.

**Attempts that failed.** None.
