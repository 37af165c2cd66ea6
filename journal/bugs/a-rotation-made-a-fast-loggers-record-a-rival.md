# A rotation amid a backlog gave a fast logger a needless late verdict

**Found by** the seeded trial of backlogs with further headers, after a model reading the feed had suspected it. It was never released.

**How it showed.** One round of a fast logger had a second verdict, with a record that was not its nearest.

**Cause.** A file's first piece was read as a tail, for the sake of its header. So was the end of each of a folder's newest files. The next piece then seemed to follow a pause, as after a clock that is set back.

**Fix and cost.** Headers are noted without reading, and a tail stays in its queue. So the reading in turn meets every line, and the tails' latest times need no merging.
Half a slice of each tail is read twice, and a feed's very first backlog has its end read one slice later.

**Test.** `test_a_backlog_gives_the_same_readings_with_its_end_first_though_its_headers_change` and `test_a_fast_logger_s_backlog_in_several_files_gives_no_round_a_second_record`.
