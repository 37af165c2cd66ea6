# A sensor's line outlived its late medians

**Found by** a model reading the code.

**How it showed.** In a test, a station raised a false alarm from a line that lacked ten weeks of medians.

**Cause.** A station forgot its lines only in a check of its own that covered the late days. If another station made that check, they stayed for the week.

**Fix and cost.** The store says from which day medians have changed, and the lines that rest on those days are fitted again. It costs nothing more.

**Tests.** `test_a_line_is_fitted_again_after_late_medians_that_another_station_has_checked`.
