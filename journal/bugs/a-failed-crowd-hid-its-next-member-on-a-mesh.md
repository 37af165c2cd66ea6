# On a mesh, a failed crowd hid its next member

**Found by** a model comparing the tests of 0.5.0 with those of 0.4.1.

**How it showed.** With k = 5, six hangers had gone slack to one value. A seventh followed, and nobody was paged. A feed with `save_values = false` did the same.

**Cause.** Alarms left failed members out of a reading's company only if the verdict had saved every value.

**Fix.** Verdicts save the readings around failed members, and a mesh is asked for their names. [The design](../failed-crowds.md) has the options, the figures and what stays.

**Cost.** About 5% more for the busiest relay's queries and summaries while such a crowd stands. A backtest's verdict on 6,000 sensors takes 0.3 ms more.

**Tests.** `test_on_a_mesh_a_member_that_fails_to_where_a_failed_crowd_reads_raises_an_alarm` and the others of `tests/alarms/test_crowds.py`.
The first had made up its verdicts, so no change to the station could have cured it. It now plays the real firmware.
