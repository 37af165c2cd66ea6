# Readings that a download filled in were never judged

**Found by.** A model testing the commands as a user suspected it, and it was then reproduced on 0.4.0.

**How it showed.** One gauge's cells were empty in four records. The next download overlapped those, and had a jump of 30 thresholds in
them. `up` passed over the overlap. The same went for records that lay between two earlier downloads.

**Cause.** Only the last played record was compared.

**Fix.** Hosts keep [which readings each record had](../bookmarks.md#what-a-host-remembers-of-played-files). If a record that would be
passed over has another, the operator is asked whether to play on from there, or to leave it.

**Cost.** No host starts until that is answered. A mesh cannot live a round twice, so to judge such readings is to play every later record
again, in new rounds.

**Test.** `test_readings_that_a_download_fills_in_are_passed_over_only_on_the_operator_s_word`.

**After a lost folder.** A bookmark says for how long the same sensors have had readings. A host without its tally goes on unasked if the
overlap lies within that span, or if the file begins with all that was played. Otherwise it asks, also about a sound download with gaps.
The test is `test_filled_in_readings_are_asked_about_though_the_host_has_lost_its_folder`.

**After 0.4.0.** A file that has the last played record in its old place, but not the bookmark's running checksum, is asked about. So is one
in which a value was only mended. Going by the file's start alone failed, as it asked about a fast logger's sound file. The test is
`test_a_grown_file_that_only_an_earlier_release_played_is_asked_about_if_filled_in`.

**Still open.** 0.4.0 kept neither. Its bookmark shows a host only the last record and a checksum of the whole file, so an overlap that lacks
the file's start looks the same with or without an earlier gap. A question would stop every such site at its upgrade. The rounds themselves
could tell, but no message brings them to a host. The known issue is
`test_filled_in_readings_are_asked_about_though_only_an_earlier_release_played_their_gap`.
