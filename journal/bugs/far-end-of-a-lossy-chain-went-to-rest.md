# The far end of a lossy chain goes to rest

**Open.** A fix worked here, and has not landed.

**Found by** a model that played a chain of 50 hops with 40% loss for 600 rounds.

**How it showed.** Once its first measured schedule served, a tenth to a quarter of the chain stayed out. That schedule takes 540 rounds to arrive, so no test had seen it serve.

**Cause.** An aggregator waited for a call only for as long as an answer could still be in time. But the final call needs no answer, and on this trunk it came later.
The last aggregators took themselves for cut off, waited even less, and went to rest.

**The fix that was tried.** In `Sensor._serve_calls`, one that stays waits until `trains - train_slots` in place of `last_call`. The far end then stayed awake on both seeds that were played.
It was run against the other tests only together with [a quicker downlink](last-letters-lag-after-a-storm.md), which was not kept.

Even so the measured schedule covered only 96% and 89%, in single bad rounds, where the installed one covers 99%. Its trunk has 66 nodes in place of 49, and half of the detours.
Most likely sixteen probes make equal links look unlike.

**Tests.** The three in `tests/mesh/firmware/test_lossy_chain.py` are expected to fail: for the rest, for the coverage and for the slow downlink.
