# `Date (UTC),Time (UTC)` was refused, or its zone ignored

**Found by** a model testing the readers.

**How it showed.** Without `time_zone` the file was refused as naming "several zones". With one, that zone dated the rounds, and no note said so.

**Cause.** The joined headings of the clock could name a zone only once.

**Fix and cost.** The same zone may be named again. A log that went by the setting has its times jump once, which the changelog says.

**Tests.** `test_a_zone_may_be_named_twice`, `test_two_headings_do_not_make_an_unclear_zone_clear`.
