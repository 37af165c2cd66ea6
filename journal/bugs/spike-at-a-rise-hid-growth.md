# A spike in the round of a rise hid all later growth

**Found by** a model testing the alarms.

**How it showed.** A member lay at a distance of 1,000, and a blow took it to 50,000 in the very round that raised its alarm. Its damage later tripled, and nobody was paged.

**Cause.** Growth was counted from the one listing that made the alarm rise, whether or not that had lasted.

**Fix.** If a rise's distance doubles one of the listings that made it, it must pass the count by which growth is judged. If that count runs out, the distance can also double from where it then lies.
The size stays, so the rule only adds a reason to page.

**Cost.** Three more rises in 4,980, on 200 fresh seeds of `benchmarks.late_alarms`.

**Test.** `test_a_spike_in_the_round_of_a_rise_hides_no_later_growth`.

**Attempt that failed.** One slight listing after the rise was taken for proof of a spike. Gauges that swing then paged twice more for unchanged damage.

A model testing this fix found two more bugs: [a blow that rings down](ringing-blow-hid-growth.md), and [a spike beyond a limit](spike-hid-growth-beyond-a-limit.md).
