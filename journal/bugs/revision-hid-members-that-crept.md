# Any revision hid members that had crept to an outlier

**Found by** a model testing under load.

**How it showed.** Four members crept most of the way to an acknowledged one. `top` was revised, they came the rest of the way, and nobody was paged.

**Cause.** [The rule](members-that-join-an-alarmed-one.md) passed over every listing from before the last revision.

**Fix.** It now leaves out only the change of distance across a revision, and only if that has changed the channel's sensors, their baselines, its k or its threshold. The listings on both sides of a revision are kept.

**Cost.** Members that arrive in the very round in which such a revision takes effect are still put down to it.

**Test.** `test_members_that_creep_to_an_alarmed_one_page_across_a_revision` and `test_zeros_that_bring_others_nearer_do_not_make_a_later_repair_page`.
