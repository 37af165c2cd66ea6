# A new year's folder lost the header

**Found by** a model testing the latest fixes to the feed.

**How it showed.** A logger wrote its header once, and went on in `2027/1/10/` or `2027/`. All that followed was held.

**Cause.** Only padded months and days counted as dates, as a number alone may be a logger's.

**Fix.** A whole date needs no padding. A file without a header also follows last year's folder, if it was written in the year that its own folder names.

**Cost.** A first `pier-1.csv` without a header, after `pier.csv`, stays held until `header` is declared. It looks just like a second logger's file, and to guess there saved values as other sensors'.

**Test.** `test_a_headless_file_keeps_the_header_of_the_last_day_or_year`.
