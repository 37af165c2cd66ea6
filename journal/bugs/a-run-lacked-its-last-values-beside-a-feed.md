# A run's folder lacked its last values, beside a feed

**Found by.** A model reading the code.

**How it showed.** `Results.round_values` of a run of both sides ended early, and a range of rounds gave the values of earlier ones.

**Cause.** The reader took the file's lines for its rounds. A fed round whose time no round of the mesh has gets a line of its own.

**Fix.** It goes by each line's `round`. The file was always whole.

**Test.** `test_a_run_s_folder_gives_all_values_though_fed_ones_lie_between_its_rounds`.
