# A rotated copy was not found after its writer's clock was set back

**Found by** a model that tried to break the feed's redesign.

**How it showed.** Six records were never judged.

**Cause.** Only files that had changed since the last look were tried.

**Fix.** The file itself, and the three newest of those that seem older, are tried by their content too. It has no other known cost, and no attempt failed.

**Test.** `test_a_copy_is_found_though_its_writer_s_clock_was_set_back`.
