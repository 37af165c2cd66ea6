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

**Test.** `tests/mesh/test_new_gateways.py`.

**What failed.** With drawn ports alone, the mesh was lost again for six rounds at the next change of tree, since that tree
had been grown from the old gateway. A gateway that is installed in a running mesh now calls that change off.
