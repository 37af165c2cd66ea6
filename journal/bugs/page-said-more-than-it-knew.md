# The page said things that were not so

**Found by.** A model using the page in a browser.

**How it showed.** A hidden alarm was said to be about to clear, and an `incomplete` round to have nothing flagged. A
shelf reached further than its dialog said, and an open Unshelve dialog removed a colleague's newer shelf. A returned
absence showed the time of the loss alone. A revision had "ended 1,000 alarms" of 1,223. With hourly records, "2 hours"
drew 10 days and one missed record read "30 s". A new d was drawn over the whole past. A held round showed today's
state, or another round's figures, without saying so. Search results held an old address, a link's `beside` was swapped
for another sensor, 30 February loaded for ever, short lives read "0.0 years", and two tables were cut off at 320 px.

**Cause.** Each took the present, or the round length, for something that the station knows better, or was worded for
the usual case only.

**Fix.** The station now gives the interval, each round's d, trends by time and the full count of ended alarms, and
checks an unshelving against the list that was seen. The rest is wording and layout.

**Test.** `tests/web/test_dashboard_truth.py` has one for each, and `tests/web/test_listings.py` the station's side.
