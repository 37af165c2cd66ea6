# A wired gateway that restarted forgot what it was learning, and hid a stuck gauge

**Found by** a model reading the manual, which admitted the lost learning.

**How it showed.** A week's learning of baselines began anew. A gauge that had just stuck was never reported, as it no longer counted as lively.

**Cause.** `Port` held both only in memory.

**Fix.** It keeps them in the file `gauges` of its folder, by the sensors' names, and takes them up with its first readings. Any sooner, the revision that opened the learning may not have come yet.

**Cost.** One more file is written in the background in each round. Beyond 100 learners that is done less often, so a restart loses up to one round's readings for each 100.

**Test.** `test_a_gauge_that_sticks_is_reported_though_its_gateway_has_restarted`, `test_what_a_gateway_is_learning_outlasts_its_restart_under_an_older_folder`.

**Attempts that failed.** None.
