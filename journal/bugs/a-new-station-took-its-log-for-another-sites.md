# A new station took its log for another site's

**Found by** one failure of `test_a_running_mesh_gains_a_feed_whose_rounds_outlast_the_site_and_then_takes_its_channel` on a busy machine.

**How it showed.** An empty station copied the whole log, and then exited with "holds the log of another site". Its folder was the site as revised. Nothing was lost.

**Cause.** The station read its revisions by one status, and asked a later one whether it was serving. The log arrived between the two. A serving station without a
revision 0 has the log of an early release, whose folder must fit the log's first site. The cause was found by reading, and the test below gives the same message.

**Fix.** One status answers both questions.

**Test.** `test_a_station_whose_log_arrives_while_it_looks_takes_its_revised_folder_for_no_other_site`.
