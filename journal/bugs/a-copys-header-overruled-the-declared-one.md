# A copy's header overruled the declared one

**Found by** a model testing the latest fixes to the feed.

**How it showed.** A new logger's `south/a.csv` got the header of `north/a.csv.1`, though its source declared one. So did `pier-2.csv`, once `pier.csv` had been rotated to `pier-1.csv`. H6's overload paged as H2's.

**Cause.** In these two cases only names say whose a copy is, and the guess came before the declaration.

**Fix.** A source with `header` makes neither guess.

**Cost.** Without `header` both guesses remain, as the same names arise when one logger's copies go to an archive beside its folder, or get numbers. That is a known issue.

**Test.** `test_a_declared_header_goes_before_that_of_another_logger_s_copy`.
