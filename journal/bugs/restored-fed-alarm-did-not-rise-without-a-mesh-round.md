# After a restore, lasting fed damage did not rise if the mesh had never saved a round

**Found by.** The trial of many tellings.

**How it showed.** An acknowledged outlier stayed as it was, where a feed alone pages it once more.

**Cause.** An alarm counted as older than the loss only if its round was among those that were kept. A fed alarm bears round 0 even before there is one.

**Fix.** Without any round of the mesh, every fed alarm counts as older, until it rises.

**Cost.** None.

**Test.** `test_lasting_fed_damage_rises_once_after_a_restore_though_the_mesh_has_never_saved_a_round`.

**Attempts that failed.** None.
