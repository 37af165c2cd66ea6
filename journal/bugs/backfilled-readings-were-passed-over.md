# Readings that a download filled in were never judged

**Found by.** A model testing the commands as a user suspected it, and it was then reproduced on 0.4.0.

**How it showed.** One gauge's cells were empty in four records. The next download overlapped those, and had a jump of 30 thresholds in
them. `up` passed over the overlap. The same went for records that lay between two earlier downloads.

**Cause.** Only the last played record was compared.

**Fix.** Hosts keep [the number of readings of each record](../bookmarks.md#what-a-host-remembers-of-played-files). If a record that would be
passed over now has more, the operator is asked whether to play on from there, or to leave it.

**Cost.** No host starts until that is answered. A mesh cannot live a round twice, so to judge such readings is to play every later record
again, in new rounds.

**Test.** `test_readings_that_a_download_fills_in_are_passed_over_only_on_the_operator_s_word`.

**Still open.** A host without those numbers, as after the loss of its folder, asks nothing. To close that, the log must hold them, which
has not been built. `test_filled_in_readings_are_asked_about_though_the_host_has_lost_its_folder` is marked as a known issue.
