# Two fixes for sound gauges cleared alarms on damaged ones

**Found by** a model testing c7644c6 and 238feaa, which caused it.

**How it showed.** A gauge stood 3.5 d from its sound value, and its alarm cleared for good:

1. when a second jam passed, if the first rounds had been read in one;
2. in local sun, if its neighbours were first saved in that sun;
3. after three revisions that each lowered the other gauges by 0.9 d.

**Cause.** Both fixes took neighbours at their anchors for proof that no load lay on them. An anchor can be taken under a load, and anchors differ in age.

**Fix and cost.** Both were undone. So sound gauges again need a reset after [a rough shift](rough-shift-keeps-an-alarm.md) or
[a jam](jam-whose-end-was-not-saved.md).

**Tests.** `test_a_second_jam_does_not_make_the_first_one_s_value_home`, `test_neighbours_that_are_first_saved_in_the_sun_show_no_return` and
`test_small_new_zeros_of_the_others_do_not_add_up_to_a_return`.
