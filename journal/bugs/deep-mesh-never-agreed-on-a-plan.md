# A deep mesh never agreed on a plan, and lost readings in every round

**Found by** a model that played the faults recorded in this journal again. The causes were traced by a model fixing the mesh.

**How it showed.** With no fault, a strip of 3,000 sensors with 40 channels lost a tenth of its readings, and a chain of 100 hops up to a third in a round. A disc of
24,000 lost a quarter in every round from its first grown tree on. That was blamed on forwarders' slots that run out. But the first tree has
nearly as many of those, 940 against 1,156, and loses nothing.

**Causes.** A summary for another plan is left out, and the gateway then asks a query. In these meshes the query takes the rest of the round. So no final call
brought the plan, and the next round went the same way.

| fault | fix |
|---|---|
| Only a final call or a briefing spread the plan. A briefing does not reach an aggregator off the spine before it reports | A query that asks the plan, while some lack it, also names it as the plan. That takes about 2 bytes more in such a call |
| The spine's far ends made up their reports as soon as their children were in, and so missed a briefing that came before their slots | They wait for their slots |
| A new plan after that query undid its work: half of the disc was lost in the next round | If no time is left for the final call, the new plan waits for one round |
| Where gaps are narrow, a call has 2 slots for each hop. One of two frames, with the listen for a repeat, missed the child's beat at every hop, and took 25 | A relay leaves that listen out where it would cost the beat. A lost acknowledgement then costs the parent further tries |

| unreached, by round | before | after |
|---|---|---|
| 40 channels, rounds 1 to 7 | 423, 97, 97, 670, 278, 256, 237 | 97, 0, 0, 0, 0, 54, 70 |
| the chain, rounds 7 to 13 | 132, 32, 28, 28, 28, 29, 29 | none, and none in 22 rounds of three seeds |
| the disc, from round 27 | 6,157, 7,454, 6,022 | 6,157, 1, 0 |

Over the 78 rounds of `benchmarks.unlike_sites`, the disc goes from 0.898 covered and 14.7% of raw to 0.987 and 4.7%, and the chain from 0.974 to 1. The chain's median life falls
from 3.7 to 3.3 years. The earlier figures there are the manual's, and were not played again. The disc was played with
[a pricing of searches](mesh-repairs-open.md) that was then taken out. That made no difference to the chain or to 40 channels.
[The scores](../mesh-scores.md#after-the-mends-of-plans-and-post) have the cost on the reference sites.

**Failed attempt.** Letting the plan wait for as long as rounds ended late kept a long plan on the chain, and made rounds 8 to 11 worse than before.

**What remains.**

- The first round of each grown tree on the disc still loses a quarter. Its new aggregators off the spine have no plan, its standing pass ends at 18 s, and the query
  does not fit. Letting them forward 1,000 values in place of 400 left 2,281 unreached, and would strain the 16 KiB. It was not kept.
- With 40 channels the first tree can still lack 4% in a round. The standing pass there outlasts the first window, and many sensors change parent with no fault. They may take a busy
  aggregator for a dead one; that was not traced. The first grown tree then loses 1,778, 71, 2,988 and 1,365 sensors in its first four rounds, with standing passes of 16 to 30 s.
  So over the benchmark's 78 rounds coverage has only gone from 0.9385 to 0.9447, and `incomplete` rounds from 2 to 4.
- A call of three frames or more still loses a beat at each hop of the chain.

**Tests.** `test_forty_channels_lose_no_reading_in_a_deep_mesh`, `test_a_new_plan_does_not_undo_a_query_that_spread_the_last_one` and
`test_a_chain_of_100_hops_loses_no_reading_without_a_fault`. `test_24_000_sensors_on_one_gateway_lose_under_one_reading_in_a_hundred` was expected to fail.
So was `test_forty_channels_lose_no_reading_through_a_change_of_tree`, which is [since fixed](promised-report-gave-up-early.md).

Both tests of `tests/mesh/test_dear_queries.py` for 40 channels and a very low threshold pass over fewer than ten rounds, and are expected to fail through the first change of tree.
Over 78, 40 channels still take 20.8% of raw, and the low threshold leaves two rounds `incomplete`. With the tests' 40 channels, rounds 32 and 37 cover almost nobody, which was not traced.
