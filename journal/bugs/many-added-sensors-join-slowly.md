# Over a hundred close sensors that were added at once joined slowly

**Found by** a model testing revisions.

**How it showed.** 40 rounds after the revision, 111 of 200 sensors were covered.

**Cause.** The beacons that should have brought them in were not sent, or could not be heard.

- A gateway sent a train only while one of its children was silent. A newcomer is not yet a child, so the gateway dropped its own errand.
- Helpers were kept apart by the links that trees use. A dense mesh uses a fraction of its links, and the rest jam all the same, so up to 44 trains met in one round.

**Fix.** The gateway runs its errand as a sensor does. Helpers are kept apart by all surveyed links. The second also helps rebooted sensors in a dense mesh.
These are three random layouts of each kind, on a deck of 90 m with a range of 25 m and 40 sensors to begin with.

| case | readings lost in 60 rounds, before | now | whole after so many rounds, before | now |
|---|---|---|---|---|
| 10 added beside the gateway | 31 to 32 | 10 | 4 | 1 |
| 160 added, one gateway | 1,978 to 3,693 | 596 to 667 | 20 to 53 | 9 to 10 |
| 160 added far from it | 691 to 1,123 | 534 to 711 | 15 to 16 | 6 to 11 |
| 160 added, two gateways | 4,923 to 7,300 | 824 to 1,136 | over 60 | 19 to 34 |
| 300 added | 4,566 to 9,012 | 1,188 to 1,217 | 49 to over 60 | 10 to 13 |
| 100 of 300 are back after 14 rounds without power | 822 to 1,277 | 427 to 532 | 24 to 39 | 20 to 22 |

**Cost.** A dense mesh sends fewer trains. [The scores](../mesh-scores.md) show the reference sites.

**Tests.** The last three in `tests/mesh/test_new_gateways.py`.

**Attempts that failed.** The first guess was that requests to join collide. They do, but knocking at doors after eight rounds without a way covered
only 178 of the 200. On top of the fix it saves under a quarter of the readings that are still lost, and was left out.
