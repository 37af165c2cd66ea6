# A planned trunk was mended before its sensors had taken their places

**Found by** a model testing a gateway's return, while it wrote [the takeover](planned-standby-never-took-over.md).

**How it showed.** A gateway died just as it had chosen a schedule's start, and was back 35 rounds later. A strip of 150 was whole at once, and then lost up to
80 sensors in a round for 40 rounds.

**Cause.** The sensors had not heard of the start, and reported by the old schedule. The gateway took each silent aggregator of the new one for a broken link.
It issued 29 mends for a sound trunk, and those broke it as they came in.

**Fix.** An aggregator's silence is no break while it owes a receipt for the schedule in force. Three such strips lost 277, 0 and 65 readings before, and now 12, 0 and 34.

**Cost.** None was measured apart from the takeover. A report that leaves the trunk because its parent is still behind is mended as before.

**Test.** `test_a_trunk_is_not_mended_for_want_of_those_that_missed_its_start`.
