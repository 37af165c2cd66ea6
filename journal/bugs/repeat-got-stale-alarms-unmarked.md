# A repeated action got an old list of alarms without the mark

**Found by** a model testing the mark of stale answers.

**How it showed.** An acknowledgement was sent again, with its key, to a station that had been cut off since. The list in the answer lacked a saved alarm, and said `"stale": false`.

**Cause.** A station caught up for a GET and before saving. A repeat is neither. Pins, works, snapshots and histories had the same gap.

**Fix.** A repeat catches up too, or marks its answer.

**Cost.** One exchange between stations for each repeat, and for each request for a snapshot or history. That takes up to 2 s at a station that has not yet noticed that it is cut off.

**Test.** `test_a_repeat_at_a_cut_off_station_is_marked_as_stale_or_refused`.

**Attempts that failed.** None.
