# After the clocks were set back, a restart made a lone station's verdicts late

**Found by** a model testing [the fix for older readings](older-readings-after-newer-pending-ones.md), which had caused it.

**How it showed.** A station and its gateways came back with clocks 120 s behind the log. It judged 20 rounds and restarted. All were saved as `refused`.

**Cause.** At a start, it held its pending rounds against the last saved one, as if that were news.

**Fix and cost.** Only a round that the log has newly overtaken is late. One that preceded the log already was dated knowingly, and the leader takes it so too.
A station that had also missed saved rounds gives their numbers twice, which was [another bug](missed-rounds-and-clocks-set-back.md).

**Test.** `test_verdicts_from_after_the_clocks_were_set_back_outlive_a_restart`.

**Attempts that failed.** None.
