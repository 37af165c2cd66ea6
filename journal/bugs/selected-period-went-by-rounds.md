# The values of a selected period were those of its rounds

**Found by** a model testing a feed beside a mesh.

**How it showed.** `Results.values` and `frame` missed fed readings that lay far from any round, and gave those of other days. `export --from --to` was right.

**Cause.** `select` gave only round numbers. The export command had its own rules for choosing values, events, alarms and exceedances by time.

**Fix.** `select` gives `PeriodRounds`, which equal the same numbers and keep the period. The export's rules moved into `Results`, and serve both.

**Cost.** With a date, the result is a sequence that equals a `range`, but is no instance of one. A slice of it is plain rounds again.

**Test.** `test_the_values_of_a_selected_period_are_those_of_its_time` and `test_each_table_of_a_selected_period_is_that_of_its_export`.
