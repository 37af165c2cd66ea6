# `init` refused a `readings.csv` that a logger was writing

**Found by** a model testing the feed.

**How it showed.** No log could be made for a fed site whose folder held its logger's file.

**Cause.** `init` checked the file as a recording, though the stations leave it out.

**Fix.** It loads the site as they do. That has no cost, and no attempt failed.

**Test.** `test_a_log_can_be_made_beside_a_readings_file_that_is_being_written`.
