# One late round misdated all later ones

**Found by** a model testing the stations, on real processes.

**How it showed.** A host was held up for 2.5 s once. Every later round was dated 2 s late, and could be served before its own time.

**The cause.** The times left their even spacing only for an error of over 2 s. The late round moved them by two whole seconds, and the error that this left was just under that.

**The fix.** A smaller error counts too, once three rounds in a row have shown it: if they were seen over 0.5 s before their times, or over 1.5 s after. That range is two seconds wide,
so a step of whole seconds always lands well inside it. Taking back only the last step would have missed hosts that restart on a slightly earlier beat.

**The cost.** The two rounds after the late one are still dated late. A lasting delay of over 1.5 s now moves the times by a second.

**Test.** `test_a_small_error_in_the_times_is_mended_once_it_has_lasted`.
