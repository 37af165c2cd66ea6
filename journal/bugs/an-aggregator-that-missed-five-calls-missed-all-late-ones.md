# An aggregator that had missed five calls missed every late one after them

**Found by** a model tracing a bridge whose links sag.

**How it showed.** For over 60 rounds, nearly every round needed a call, and each call lost the same 220 or 330 sensors. Their reports came on time.

**Cause.** After five missed calls an aggregator scans for wake-ups, and so stopped listening for calls before the downlink. Under fades, calls reach a trunk's end later than that. It kept its old plan, so each round had to call it. After 20 more rounds its branch went to rest.

**Fix.** It listens for as long as the others do, if its parent has taken its report.

**Cost.** A branch that is cut off above such a node listens longer, for up to 20 rounds. That was not measured. In one fork, coverage in the worst 40 rounds rose from 0.67 to 0.79.

**Test.** `test_aggregators_that_have_missed_several_calls_still_hear_a_late_one`.
