# After a page that showed a small distance, 43 times as much paged nobody

**Found by** two of 2,000 fresh seeds of `benchmarks.late_alarms`.

**How it showed.** A value jumped from -2,900 to 330, which raised its alarm again at a distance of 125. It then went to 6,100, at a distance of 5,370, and nothing rose.

**Cause.** A move counts as growth, so that rise made the size 6,297. The distance had to double from that, though no page had shown it.

**Fix.** The distance of the last rise is kept beside the size, and its doubling counts too. The size still grows with each move, so a gauge that swings soon stops paging.

**Cost.** About one more rise in a hundred on that generator's records.

**Attempts that failed.** Taking the size anew at a second spell's first rise mended one seed, but the other had no new spell.

**What was left.** A page shows the listing that made it due, though an earlier one may have been worse. That is the documented `reading`, and the worst would let one lorry set the mark for growth. Worse listings that go on raise the alarm again, as `test_a_first_page_that_shows_a_slight_listing_hides_no_worse_ones_that_go_on` shows.

**Test.** `test_a_distance_doubles_from_the_one_that_was_paged_and_further_swings_page_nobody` and `test_a_second_spell_grows_from_what_its_first_page_showed`.
