# A takeover on the planned mesh lost the sensors of sound gateways

**Found by** a model testing commit 563601e, [the takeover](planned-standby-never-took-over.md). It was never released.

**How it showed.** In four ways. None showed before that commit.

| | What happened | What was lost | Cause |
|---|---|---|---|
| 1 | A revision added a gateway and its standby. There was no fault | 105 of 200 sensors, for good | The new gateway took the old one's guests for its heir's, and stood by. Later nobody answered its hails |
| 2 | A gateway came back and stood by. One of its three neighbours died, and then the heir | All 150, for good | It waited for three answers, with no time limit |
| 3 | A gateway came back and stood by. Then the heir lost the stations | All 150, while that lasted | The heir ran the mesh on, so no sensor answered |
| 4 | A gateway came back and stood by. Then a revision added a nearer heir | About 84 of 150, for good | The old heir dropped the mesh but still covered a few, so nobody hailed |

**Cause.** A gateway gave up its own mesh on what it could tell from verdicts, which do not say who covered a sensor. It had no sure way to get it back.

**What failed.** A gateway served its own mesh again, answered or not, after 24 verdicts in which others had covered at most half of it. Cases 1, 2 and 4 then ended.
But the first still lost 2,911 readings with no fault, the fourth lost up to 91 sensors for 80 rounds, and the third was no better.

**Fix.** The commit was undone. In [the takeover that followed](planned-standby-never-took-over.md), no gateway gives up its mesh.

**Tests.** The first four in `tests/mesh/firmware/test_standby.py`. Each fails at 563601e.
