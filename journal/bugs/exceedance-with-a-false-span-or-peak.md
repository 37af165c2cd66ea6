# An exceedance had a false span or peak

**Found by** a model testing the limits.

**How it showed.** One reading beyond `high_high` in five hours beyond `high` was reported as five hours beyond `high_high`. A gauge that read 450 for an hour amid two of 70 had a peak of 70.

**Cause.** A burst had one span for all its limits, and a reading counted only as the peak of its widest limit.

**Fix and cost.** An exceedance also has the span of its widest limit, in two new fields and columns. Every reading counts for the peak. So one reading can be the peak of two exceedances, and a peak can lie beyond a wider limit than its exceedance names.

**Tests.** `test_an_exceedance_says_for_how_long_its_widest_limit_was_passed`, `test_a_peak_is_the_furthest_reading_though_it_passed_a_wider_limit_later`.
