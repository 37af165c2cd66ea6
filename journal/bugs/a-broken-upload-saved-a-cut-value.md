# A broken upload saved a cut value

**Found by** a model testing the latest fixes to the feed.

**How it showed.** With `whole_files`, an upload broke off within 608.6, and the server deleted it. The feed saved 60, and `low_low` paged.

**Cause.** [An earlier fix](a-named-files-unended-line-was-lost.md) spooled a waiting line as soon as its file was gone, and `whole_files` let that count.

**Fix.** A table's unended line counts only if its file had come to rest. Otherwise it is held. A JSON document is still read at once, as a cut one does not parse.

**Cost.** The cut line stays held until an operator drops it. So does a whole last line of a table that is replaced within five seconds, until it is released.

**Test.** `test_the_cut_line_of_a_whole_file_s_broken_upload_is_held`.
