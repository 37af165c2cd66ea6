# A held line of autumn's repeated hour was judged in the other hour

**Found by** a model running the feed's trials, at seed 281.

**How it showed.** H1's record of 01:40 UTC on 31 October 2027 was judged at 00:40. H1 was added to the site later, so its lines had been held. Its logger writes local times without offsets.

**Cause.** Only the order of a logger's lines tells the two hours apart, and holding destroyed it in two ways. Held lines were read again without the sound lines between them,
which may have had the step back. And they were grouped by cause, so that the second group began with a step back that the logger never made.

**Fix.** A held line keeps the time that it was given among its neighbours. If its own time could not be read, it keeps the last one before it.
Lines are held in runs, which are read again in the logger's order. A sensor that the site lacks is now a logger of its own at a topic, so that two of them do not decide each other's hour.
That alone failed at seed 300718: once such a sensor was added, its outdated habits decided for each message that began with it. Lines now belong to the logger that has most of their sensors.

**Cost.** A further column in `feed.sqlite`, filled only for 30 days after the change of the clock. Lines whose causes alternate take a row each. A held message's rows are numbered anew.

**Tests.** `test_held_lines_keep_the_hour_of_autumn_that_their_neighbours_showed`, `test_a_line_whose_time_was_not_read_stays_in_autumn_s_second_hour`,
`test_lines_that_were_held_for_two_causes_are_read_again_in_their_order`, and seeds 281 and 300718 of the trials.
