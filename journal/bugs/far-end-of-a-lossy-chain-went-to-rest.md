# The far end of a lossy chain went to rest

**Found by** a model that played a chain of 50 hops with 40% loss for 600 rounds.

**How it showed.** Once its first measured schedule served, a tenth to a quarter of the chain stayed out. That schedule took 540 rounds to arrive, so no test had seen it serve.

| cause | fix | readings of 8,100 lost with it, on three seeds |
|---|---|---|
| An aggregator waited for a call only while an answer could be in time. The final call needs none, and came later, so the last aggregators went to rest | It waits until the trains | 308, 47, 288 |
| The gateway gave up on a report that was still under way, when its downlink began | It waits for up to three times the trunk's planned time, with the downlink open | 142, 47, 235 |
| On such links a sound hop often needs its detours for four rounds, and was mended. The mends and their receipts slowed the trunk | A hop that is not cut gets as many times longer as the usual link takes tries | 24, 47, 113 |

Three further seeds lost 47, 64 and 94. That is 0.8% over all six. With [the quicker downlink](last-letters-lag-after-a-storm.md) the same seeds lose 1.8%.

**Cost.** An aggregator whose call never comes listens longer, for at most six rounds. On a very long trunk, a dead branch delays two verdicts by some seconds.

**Test.** `test_a_far_end_whose_final_calls_come_late_stays_awake`.

**Still open.** Sound hops are still mended. With no mends of the trunk at all, the first three seeds lose 157 readings in place of 432.
And new routes take over half an hour to reach all of the chain, as a parcel has few chances in a round on each hop. The other two tests in `tests/mesh/firmware/test_lossy_chain.py` are expected to fail.

A chain of 100 sensors still decays on some seeds. `test_a_lossy_chain_does_not_decay` asks for 90% of the readings in rounds 100 to 169.
Its seeds, 0 and 1, both pass now, so it has no mark. Nothing was done about the cause, and seed 3 still shows it.

| share of readings | seed 0 | seed 1 | seed 2 | seed 3 |
|---|---|---|---|---|
| At d575c760 | 0.963 | 0.848 | 0.977 | 0.863 |
| With the firmware of 296ca4e3 | 0.958 | 0.915 | 0.935 | 0.844 |

**What failed.** Three times as many detours lost as many readings. A lower power of a hop's risk did not shorten the trunk.
