# An aggregator that had missed five calls missed every late one after them

**Found by** a model tracing a bridge whose links sag.

**How it showed.** For over 60 rounds, nearly every round needed a call, and each call lost the same 220 or 330 sensors. Their reports came on time.

**Cause.** After five missed calls an aggregator scans for wake-ups, and so stopped listening for calls before the downlink. Under fades, calls reach a trunk's end later than that. It kept its old plan, so each round had to call it. After 20 more rounds its branch went to rest.

**Still open.** [A fix](../patches/aggregators-hear-late-calls.patch) let it listen for as long as the others do, if its parent had taken its report. It was taken back.

**What failed.** In one fork it raised the worst 40 rounds from 0.67 to 0.79, but with the later changes to late branches it gained nothing. It also kept the far end of an adopted mesh out, on three seeds of five.

**Test.** `test_aggregators_that_have_missed_several_calls_still_hear_a_late_one`.
