# A revision let the repeat of a misdated line through

**Found by** the feed's seeded trials, in 2 of about 600 seeds.

**How it showed.** A line lay ahead, and had a column of a sensor that the site lacked. Just after a revision had added that sensor, the line came again, and its false values were judged.

**Cause.** A line is a repeat if all its readings are remembered. The added sensor's is remembered only once the held line has been read again, and new lines overtake many held ones.

**Fix and cost.** While it overtakes any, a line with a remembered reading waits for its turn.

**Test.** `test_a_repeat_of_a_line_that_lay_ahead_stays_held_though_a_revision_adds_its_sensor`.
