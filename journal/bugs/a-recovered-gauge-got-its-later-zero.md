# A recovered gauge got its later zero

**Found by** a model testing restores.

**How it showed.** After a restore the site's folder was saved again, and then the lost revisions were recovered. An added gauge's first records were saved under the folder's zero, which was its successor's.

**Cause.** A reading whose sensor its own revision lacks went to the first revision by number that has it.

**Fix.** A revision with older ones behind it was never in force, and takes a reading only if no other does.

**Test.** `test_an_added_gauge_s_first_records_keep_its_first_zero_though_its_last_was_saved_first`.
