# A whole last line was held for good

**Found by** a model testing the feed.

**How it showed.** A logger wrote its line end before each record. In spite of `uneven_rows = "whole"`, a last record that ended in a short number was never judged, and its strike paged nobody.

**Cause.** The setting was overruled for any file that had been growing for five seconds.

**Fix.** That rule is gone. The cost is that [half a line](half-a-line-in-a-fed-folder.md) is again taken as whole under this setting, as in 0.4.0.

**Test.** `test_an_unended_line_is_held_until_its_source_declares_whole_files`, since [sources are declared](../declared-sources.md).
