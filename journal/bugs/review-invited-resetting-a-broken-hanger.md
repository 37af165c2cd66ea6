# The review invited resetting a broken hanger

**Found by.** A model testing the dashboard in a browser.

**How it showed.** Rows whose value had not come back had no mark and came last. "Choose all" took them from pages that nobody had seen. On
a phone, the latest value was out of sight.

**Cause.** The rows were sorted by how far they had moved, and the page drew no conclusion from the values.

**Fix.** A row is marked if its value lies a threshold or more from that before the alarm or, without one, has not moved. Marked rows come
first, and only their own box chooses them. On a phone each row is a small grid.

**Cost.** After a re-zeroing or in another season of raw values, sound sensors can be marked, and are then chosen singly.

**Test.** `test_choosing_all_leaves_out_those_whose_values_have_not_come_back` and `test_a_phone_shows_every_value_of_the_review`.

**Attempts that failed.** None.
