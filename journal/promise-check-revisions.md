# The promise check with revisions

## The problem

The check judged every round by the site's first files, so it said nothing of revisions. The mesh's repairs and the conductor
had been reworked too. A model that wrote none of the product extended the check and ran it.

## What the check gained

Operators revise the site by command and over HTTP: two at once, while a host is dead, and while the leader is killed or paused.
Just after a confirmation, all stations are killed and the leader's disk is emptied, or the revision's sector is zeroed.
Each round is held against the files that the operator sent, not those that a station serves. In the end every station must
serve each confirmed revision's files, byte for byte.

The checker's rule for an outlier's growth across a revision was written after reading the product's, so it is no
independent reading of the documents.

## Findings

1. **Open: a revision on poor links costs whole meshes.** On `field` with three gateways (site seed 18101, run seed 18115),
   61 zeros changed while a host was dead. The two healthy meshes were left out of rounds 18, 19 and 21, which were exact over a
   handful of sensors. After a new `resolution`, with no fault in force, one mesh was left out of rounds 27, 28 and 30. No rule
   judges this; it was found by reading the rounds.

   `Gateway._settle` makes rescues before the pass that removes outdated readings. If they use up the round, no file of
   summaries is free of those readings, and the Answer holds only named values. The same revisions under `oddspan run`, as they
   are and with that pass put first whenever the fullest usable file lacks half of the mesh:

   | unreached in round | 25 | 26 | 27 | 28 | 29 | 30 | 31 | 32 | 33 | 34 |
   |---|---|---|---|---|---|---|---|---|---|---|
   | rescues first | 5,987 | 5,974 | 5,775 | 5,459 | 5,422 | 5,108 | 5,108 | 3,991 | 882 | 815 |
   | the pass first, as an experiment | 5,987 | 1,290 | 1,126 | 100 | 35 | 46 | 24 | 21 | 3 | 4 |

2. **Open: a killed host cost 71, 41 and 41 of the other hosts' 4,038 sensors,** where 1% allows 40 (`drift`, site seed 18103,
   run seed 18113, rounds 40 to 42). All lay within 320 m of the border, in the mesh whose host had restarted in round 20, and the
   tree does not change until round 48. So they were probably guests, as in [the earlier case](promise-check-new-mesh.md#findings).
   No station says who is a guest, so that is not proved.
