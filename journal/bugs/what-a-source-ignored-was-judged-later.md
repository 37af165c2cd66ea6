# What a source had ignored was judged later

**Found by** a model testing the feed as its users would.

**How it showed.** A gauge was in its source's `ignore` while it was installed. A batch from that time came after the revision that added it, and was judged.

**Cause.** Only the `ignore` of `[readings]` counted by the record's time.

**Fix.** So does that of the record's own source, under the revision of its time.

**Test.** `test_what_a_source_s_ignore_had_listed_is_passed_over_though_it_is_read_later`.
