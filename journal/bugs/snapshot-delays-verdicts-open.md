# A snapshot delays single verdicts (open)

**Found by** `test_a_snapshot_delays_no_verdict`, which is still expected to fail. A model traced it.

**Cause.** Up to 400 bytes of replies ride with a standing report, which then takes more frames. On 600 sensors with lossless links, 7 and 8 verdicts of two seeds came later, each by one slot of 10 ms in about 790.

**Attempt that failed.** Replies always followed the report in a message of their own. Then 11 and 10 verdicts came 13 or 14 slots later, and the snapshot's rounds took 8% more bytes.
Sending the replies only after the final call would need a further pass up the trunk, and was not built.
