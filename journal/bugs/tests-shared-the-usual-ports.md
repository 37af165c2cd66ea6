# Tests met each other's clusters on port 8400

**Found by** models running the tests side by side.

**How it showed.** Now and then a test read another's log, or its `up` ended at once.

**Cause.** `up` prefers ports 8400 to 8402, and keeps others off them while it runs. Some tests start its processes again after it has
ended, when the next test's `up` may have taken them. That fits every such failure, though their logs were not kept.

**Fix and cost.** `tests/conftest.py` holds those ports for the whole run, so each `up` gets its own. Runs side by side share that hold, as
at first only the earliest had it, and its end freed the ports for the others' tests (`tests/test_usual_ports.py`). The promise check's driver now
prints the log of an `up` that ends.
