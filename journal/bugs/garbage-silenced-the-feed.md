# A long run of garbage silenced the feed

**Found by** a model testing the feed as its users would.

**How it showed.** 24 MB of damage stood before a sensor's name. The line was held, and the stations heard no more of the feed, even after a restart.

**Cause.** The advice quoted the whole name, and each report had it. That passed the size of a message.

**Fix.** Each cause and each warning is cut to 2,000 characters, at its middle.

**Test.** `test_a_long_run_of_garbage_gives_a_short_warning`.
