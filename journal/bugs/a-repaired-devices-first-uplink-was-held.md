# A repaired device's first uplink was held

**Found by** a model testing the latest fixes to the feed.

**How it showed.** A device came back from repair, and took over from its stand-in. Its first uplink was held as a namesake's.

**Cause.** Any return counted as sending in turn.

**Fix.** It does not if the other device began after this one's last record, and has sent several.

**Cost.** A slow namesake gets one more record judged before both are held. A stand-in that serves a second time still has its first uplink held (`test_a_stand_in_that_serves_a_second_time_is_read_at_once`). Excusing every run of several uplinks would let two namesakes that each send in pairs pass for one device.

**What failed.** We excused any device that had paused for over 2.5 of its intervals. That let a slow namesake's second uplink through, which paged, and held a device that had lost uplinks before it died.
Both rules together passed those cases, but still judged a namesake that had lost two uplinks. A false reading is worse than a held one, so we went back.

**Open.** A namesake that sends more often has each uplink judged that follows its own last one (`test_a_namesake_that_sends_twice_as_often_has_no_record_judged`).
Holding it until the other has paused would also hold a stand-in for weeks, after one uplink from a device on the repair bench.

**Test.** `test_a_device_that_comes_back_after_its_stand_in_is_read_at_once`.
