# Two promise checks failed on a slow machine, with no fault of the cluster

**Found by** [the promise check](../promise-check-0.3.md), and by the model that judged that failure.

**How it showed.** "Nothing was confirmed for 5.3 s" after the driver's first kill. And the suite's live check failed on the share of raw
when it was made to last 25 rounds in place of its usual 19.

**Cause.** The driver waited for three rounds' time. With lagging hosts no alarm had risen by then, so the recorder had nothing to send, and that
counted as failover. The live check had 60 sensors, which pass a fifth of raw. It passed only if it ended before that was judged.

**Fix and cost.** The driver also waits for the first acknowledgement. The live check has 300 sensors, which took at most 15.5% of raw in rounds 20 to 119.
No limit or rule has changed.

**Test.** `tests/promises/test_live.py`. No attempt failed.
