# `add-source` filtered out records that report trouble

**Found by** a model reading the feed.

**How it showed.** From a sample with `status: "ok"` it declared `only = {status = …}`, which passes over `status: "alarm"`. For an unknown key it advised `ignore`, though that key was the reading.

**Cause.** It took over the proposal for an undeclared source, where `only` holds the other records and loses none.

**Fix.** It proposes no `only` for a status, a state or a type, and so asks. It notes each `only` that it still proposes, for a quality or a channel's name. The advice names `value_column`.

**Test.** `test_records_that_may_report_trouble_are_filtered_only_if_the_user_says_so`.
