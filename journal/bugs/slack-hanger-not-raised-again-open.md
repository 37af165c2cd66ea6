# A hanger that was damaged from the start is not raised again when it goes slack

**Found by** a model testing the alarms.

**How it showed.** It read 395 from round 0, between hangers at 600 and the deck at 150, and was acknowledged. It fell to 145, and got only the event `hidden`.

**Cause.** With no home, a move into the nearest crowd may be a repair. A deck gauge that read 395 from the start, and is mended, gives the same values.

**Why it is open.** To raise every such move would page for each of those repairs, and no saved value tells the two apart. The alarm stands, and asks for a look at the value. [After a reset](reset-kept-the-old-home.md) it is raised again.

**Test.** `test_a_hanger_that_was_damaged_from_the_start_is_raised_again_when_it_goes_slack`, in `tests/alarms/test_proof.py`.

**Attempts that failed.** None was built.
