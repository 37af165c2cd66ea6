# A revision was given up although fed rounds were saved under it

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** A revision was saved while the mesh was down, and its note was later damaged at the last station. `--accept-loss` gave it up, and all alarms then answered 503.

**The cause.** The command asked only which revision the mesh's last round needs.

**The fix.** It asks that of every fed round and late verdict too. That reads all notes once more, and only if a note is to be given up.

**Test.** `test_no_revision_is_given_up_under_which_only_a_feeds_round_is_saved`.
