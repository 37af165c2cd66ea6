# A backlog's drift waited for the next median

**Found by** a model using the product as an engineer.

**How it showed.** A file of 45 days was saved whole, and its alarm sometimes did not rise. Reading the code showed that days over a year behind the newest round, as of a dated mesh beside a live feed, were never judged.

**Cause.** A check ended at the last saved round, and began at most a year before it, yet marked all medians as checked.

**Fix and cost.** Medians beyond a check's days stay unchecked, and a check goes through any number of years. A median that is dated years ahead stays on that list, and does nothing else.

**Tests.** `test_medians_that_are_ahead_of_the_rounds_are_judged_once_those_have_caught_up`, `test_a_side_whose_dates_are_over_a_year_behind_the_others_is_judged`.
