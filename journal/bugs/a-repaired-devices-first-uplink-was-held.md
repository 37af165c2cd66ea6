# A repaired device's first uplink was held

**Found by** a model testing the latest fixes to the feed.

**How it showed.** A device came back from repair, and took over from its stand-in. Its first uplink was held as a namesake's.

**Cause.** Any return counted as sending in turn.

**Fix.** It does not if the other device has sent several meanwhile, and either began only then, or this one has paused for over 2.5 of its intervals.
The first rule alone held a stand-in that served twice. The second alone let a slow namesake's second uplink through, and held a device that had lost uplinks before it died.

**Cost.** A slow namesake gets one more record judged before both are held. So does one that loses two uplinks in a row. A pause must also last 2.5 rounds, or two namesakes that each send in pairs would pass for one device. Those whose pairs are further apart still do.

**Open.** A namesake that sends more often has each uplink judged that follows its own last one (`test_a_namesake_that_sends_twice_as_often_has_no_record_judged`).
Holding it until the other has paused would also hold a stand-in for weeks, after one uplink from a device on the repair bench.

**Test.** `test_a_device_that_comes_back_after_its_stand_in_is_read_at_once` and `test_a_stand_in_that_serves_a_second_time_is_read_at_once`.
