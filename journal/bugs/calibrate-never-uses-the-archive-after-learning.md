# `calibrate --from` never used the archive again after one gauge had learned

**Found by** a model using the product as an engineer.

**How it showed.** Weeks after a learned line was put in force, a new channel with a month of medians was refused.

**Cause.** It went by learned lines if any revision had ever had `learning`.

**Fix and cost.** It does so only while a sensor of the chosen channels is learning, or has a line that is not in force yet.

**Test.** `test_the_archive_is_fitted_again_once_the_learned_lines_are_in_force`.
