# One better record of later readings made a whole backlog late

**Found by** a model testing the stations.

**How it showed.** Station a judged 25 rounds alone, of which the first were `partial`. After a power cut, b judged four under the same numbers, before a was back.
Those four were saved, then 21 refusals, and none of a's.

**Cause.** The leader chose by merit, round by round, even between records of different moments. Whatever was dated before its choice was then late.

**Fix and cost.** It passes over a record that would make more exact ones late than it leaves under their numbers. It counts within one offer, of up to 128 rounds.
One number holds one record, so b's four are now late. Where a has no verdict under such a number, that round is saved as `refused`.

**Test.** `test_one_better_record_of_later_readings_makes_no_backlog_late`, and the test after it for the reverse. No attempt failed.
