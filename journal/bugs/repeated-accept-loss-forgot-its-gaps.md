# A repeated `replace-station` forgot what its first try had given up

**Found by** a model testing the operator's tools.

**How it showed.** `--accept-loss` failed on a full disk after it had written a placeholder. The repeat said that no saved round was lost, even without the option.
If the damaged record was a revision, it was given up, and its rounds gave 500 at every station.

**Cause.** Only the placeholders of the present run were reported, and had the revisions checked.

**Fix and cost.** Placeholders in the folder count too, if no survivor can supply their records. They need `--accept-loss` again. That is one request for each.

**Test.** `test_a_repeat_names_what_an_interrupted_try_has_given_up`, `test_a_repeat_gives_up_no_revision`.

**Attempts that failed.** None.
