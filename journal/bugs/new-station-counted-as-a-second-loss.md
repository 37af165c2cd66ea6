# One lost disk beside a new station waited for an operator

**Found by** the simulation of changes of membership, in 1 of 191 seeds.

**How it showed.** Station d had been listed, and had yet to catch up. One of the pair then lost its disk. Both said that they `have lost data`, and nothing was saved until
`replace-station --accept-loss`. 0.5.0 went on by itself.

**Cause.** After a loss, [a station that is left out is a witness](../stations-that-are-left-out.md), as `go-on-without` may have let it vote. Nothing told a new station's empty disk from an emptied one.

**Fix.** The membership that gives a station its seat says that it is new. No waiver recalls such a station, so it is no witness. The mark ends when the station is taken in.

**An option that lost.** The other voter could go by whether it has ever answered that station. But a new station copies a long log for minutes, and may restart meanwhile.

**Cost.** The membership has one more field, which 0.5.0 passes over. If one of the pair dies before a new station has voted, `go-on-without` is refused, and names `replace-station`. That loses nothing.
It was refused before too, unless the new station had a whole log, as a former copy has.

**A second bug with the same cure.** With two members, a station whose seat was only proposed accepted `go-on-without`. Nothing came of that, and both stations said `no pair: ` with no cause.
The simulated operator met it in 2 of 405 seeds, and now follows the refusal.

**Tests.** `test_one_lost_disk_before_a_new_station_has_started_needs_no_operator` and `test_a_new_station_cannot_take_a_voters_place_before_it_has_voted`. The explorer finds a lost round if a new
station is recalled all the same. Without that bug it found none in 348,992 states with a waiver and a loss, and in 620,357 with two losses at once.
