# A gateway's second program took its place when stations restarted

**Found by** two models, testing the stations and the clients.

**How it showed.** A second program for one row was turned away, and dialled on. After a few restarts of stations the rounds held its readings, and raised a false alarm.

**Cause.** Each station kept whichever program greeted it first, and the loser was never told.

**Fix.** A station tells the program that it turns away. One that is turned away for 3 s by more stations than have it ends with an error, and at a tie the first station in the cluster file decides.
So of two programs that each hold some stations, one goes on. This holds for a feed too.

Two other cures were weighed. A lock on the data folder misses a program on another machine. Preferring the older program hands the place to the wrong one as soon as the right one restarts.

**Cost.** A second program no longer waits as a spare. The word is new in protocol 2, so a program of 0.4.0 is not told, and dials on.

**Test.** `test_a_program_ends_if_most_stations_that_it_reaches_have_another`.

**Attempts that failed.** None.
