# A backlog's end was read under the header before

**Found by** a model testing the feed. It was never released.

**How it showed.** A logger changed its columns' order amid a backlog. 76 rounds were saved with other sensors' values, with false pages.

**Cause.** The search for a further header took any line with eight digits in a row for a record, and these gauges were named by their serial numbers.

**Fix and cost.** The search asks the reader for the present head, and looks for its words and for any clock's heading. A table whose records have such a word is read in its order.

**Test.** `test_a_line_stays_behind_a_further_header_whose_names_look_like_times`.
