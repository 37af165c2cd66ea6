# A moved, replaced or standby gateway was never joined

**Found by** a model testing verdicts and revisions, and a model reading the project's records.

**How it showed.** After a revision that moved or replaced the only gateway, or when a gateway died beside a standby, every
round was refused for good.

**Cause.** A sensor's flash does not list such a gateway, and the letter that would add it can come only through it. A sensor
does take an unlisted helper's beacons, but every sensor then used the same join slot. So all of the gateway's neighbours
collided, in every try.

**Fix.** A sensor draws its port for an unlisted helper, and a helper listens in every join slot after its train. That
costs a helper at most one idle listen for each port that it lacks, beside a train of 2,300 µC. On meshes of 60 to 600
sensors the first are back 3 to 9 rounds after the change, and all within 25.

**Cost on whole bridges.** Settled coverage, share of raw and the worst-off sensor's years, in short runs of fresh seeds. No verdict was wrong.

| site | rounds | aa77a72 | c102639, with the fix |
|---|---|---|---|
| `faults` | 600 | 0.99997, 13.6%, 6.4 | 0.99997, 13.6%, 6.2 |
| `decay` | 360 | 1, 12.3%, 6.1 | 1, 12.3%, 6.0 |
| `outage` | 360 | 0.9896, 16.4%, 5.0 | 0.9896, 16.4%, 5.0 |
| `field`, 9401 | 840 | 0.99995, 15.3%, 6.5 | 0.99996, 15.3%, 5.4 |
| `field`, 9402 | 840 | 0.9963, 18.3%, 4.2 | 0.9906, 18.2%, 4.0 |
| `field`, 9403 | 840 | 0.9981, 17.7%, 4.5 | 0.9994, 18.1%, 4.3 |

Bytes are as before, and coverage goes both ways. Life is shorter in five rows of six: by 1 to 6%, and once by 18%. A few events decide a run
of `field`, so three seeds cannot say how much of that is the fix.

**Test.** `tests/mesh/test_new_gateways.py`.

**What failed.** With drawn ports alone, the mesh was lost again for six rounds at the next change of tree, since that tree
had been grown from the old gateway. A gateway that is installed in a running mesh now calls that change off.
