# A sensor's panel denied a snapshot's value, and forgot why its past had a gap

**Found by.** A model testing the dashboard in a browser.

**How it showed.** It said "No values are saved in this span" though a snapshot held one. After a second "Fetch its past", the reason for a
gap was gone.

**Cause.** The first sentence was about rounds alone. The chart drew on all fetched pasts, and the reasons came from only the last.

**Fix.** The sentence speaks of rounds, and links to a snapshot in the span. The reasons come from every past that the chart draws on.

**Cost.** None.

**Test.** `test_a_second_past_keeps_the_reason_for_a_gap_in_the_first`, and the snapshots' test below it.

**Attempts that failed.** None.
