# `check` blamed a short life on a list that cost little

**Found by** a model that restored the eased tests.

**How it showed.** On 400 sensors with `top = 400`, `check` advised a shorter list. That would have added 3% to the life.

**Cause.** Any list of 200 readings or more was taken for the cause of every warning.

**Fix and cost.** Such a mesh is played again with `top = 1`, and the list is blamed only for a figure that it raises by over 15%. `check` takes up to
twice as long where it warns and the list is long.

**Test.** `test_a_long_list_is_not_blamed_in_a_mesh_so_small_that_it_costs_little`. It succeeds an expected failure which asked that the list cost 15% on that
mesh. No promise says that a query must be dear, so that test could pass only if the mesh got worse. No attempt failed.

A second model checked the successor, and found it as strict. It also found that one trial is noisy: the list's factor was 1.12, 0.96, 1.03 and 1.33 on
300, 380, 400 and 420 sensors. At 048d035 the usual query on the test's mesh went from 364 to 519 µC. Whether that was chance is not known.
