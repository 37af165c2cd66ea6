# A named file's unended line was lost

**Found by** a model testing the feed.

**How it showed.** Each upload replaced one file, and had no line end after its last row. That row was neither judged nor held.

**Cause.** A file that was named without a wildcard was taken for a growing one, whose last line always waits.

**Fix.** That exception is gone. The feed also keeps a waiting line in memory, and spools it if its file is replaced or removed within the five seconds.

**Cost.** A logger that rests amid a line shows as one held line until it goes on.

**Test.** `test_a_named_file_s_unended_line_is_held_though_the_next_upload_wipes_it_out`, `test_each_document_of_a_whole_file_is_read_though_it_never_rests`.
