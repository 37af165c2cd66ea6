# A pause outlived its delivery

**Found by** a model trying to break the new pager. It was never released.

**How it showed.** The receiver asked once for an hour's pause, and another station got that delivery through. In a later outage one plain refusal kept a page
back for the rest of the old hour.

**Cause.** A pause holds for two lanes, and its end was applied to one. Looking for the same mistake found two more: a pause for an unsaved alarm outlived its outage,
and a moment without a pair was taken for the delivery having got through, which cut the pause short.

**Fix.** A lane's pause ends when nothing that was refused is left, and only a station that can read its log concludes that. It cost nothing.

**Test.** `test_a_pause_holds_up_nothing_once_its_delivery_is_through` and `test_a_moment_without_a_pair_cuts_no_pause_short`.
