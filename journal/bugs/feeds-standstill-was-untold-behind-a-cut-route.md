# A feed's standstill went untold if the leader's route was cut

**Found by.** A model reading the pager.

**How it showed.** A leader that could reach no receiver told the others of the mesh's standstill, but not of the feed's.

**Cause.** The note for that knew only the mesh.

**Fix.** Each side has such a note.

**Cost.** One more look-up for each note on a site with two sides.

**Test.** `test_another_station_tells_of_the_feeds_standstill_for_a_leader_that_cannot`.

**Attempts that failed.** None.
