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

An overlap that lacks the file's start looks the same in the last bookmark, with or without an earlier gap. So while that bookmark is 0.4.0's and no host
plays, the leader also sends those of the last 2,000 rounds, which take up to about 100 kB. A record that none of them has is asked about. That costs one question
if a sound overlap is longer, or if a fast logger with gaps comes on a shifted grid. The test is
`test_filled_in_readings_are_asked_about_though_only_an_earlier_release_played_their_gap`.

The first tally keeps those bookmarks, for a later download that reaches back before it. A host that was upgraded beside the placed file may have none, and then
asks once. The test is `test_a_gap_that_an_earlier_release_played_is_asked_about_when_a_later_download_fills_it`.
