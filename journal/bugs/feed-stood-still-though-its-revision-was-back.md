# A feed stood still though the lost revision had been saved again

**Found by** a model reading the list of limits.

**How it showed.** A restore lost one revision, and `oddspan up` saved the same folder again as it started. The feed still judged nothing, so no damage paged until somebody ran `recover-revisions`.

**Cause.** Only that command ended a standstill, even where it had nothing to save and nothing to ask.

**Fix and cost.** The feed goes on by itself once the log has all the lost revisions again, in their order, and no others. The lost rounds keep the times at which the feed had first begun each.

**What is left.** If only the last of several is back, the rounds of the others have no revision in the log, and the feed still waits for the command.

**Test.** `test_a_feed_needs_no_command_once_all_lost_revisions_have_been_saved_again`.
