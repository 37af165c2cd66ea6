# A flood of rises for an Alertmanager broke the pair

**Found by.** `python -m benchmarks.station_limits --moving 3000 --rounds 125 --alertmanager`.

**How it showed.** The pair broke in both of two runs, while the index worked off a backlog in which 3,000 outliers rose again in every third round.

**Cause.** Meanwhile the fallback pages, and it kept every rise of the whole spell. At each look the sender made an alert of each, in one step of the event loop that also carries the pair's beats.
That step grew to 1.8 s, and a station is given up after 1.5 s. The first guess was the cycle collector, whose pauses were up to 0.65 s.

**Fix.** The fallback keeps each alarm's first and last rise. The sender makes 500 alerts at a time, and decodes what is firing on a thread. The longest step was then 0.35 s.

**Cost.** A rise that a later one of its alarm replaces before it is sent reaches the receivers only as a saved event.

**Test.** `test_of_an_outlier_that_keeps_moving_it_keeps_the_first_rise_and_the_last`.
