# A gateway that blocked while it read its loggers lost every round

**Found by.** A model testing wired gateways.

**How it showed.** With a blocking read of 5 s in 10 s rounds, all that gateway's sensors were always unreached.

**Cause.** `Port` sent its heartbeats on the program's own event loop, so the stations dropped it.

**Fix.** The connections and the reports have a thread of their own. So a program that hangs for good now looks silent
and not gone: it is awaited for one round, and if it is the only gateway, rounds are refused and time goes on.

**Test.** `test_a_gateway_stays_connected_and_reports_while_its_program_blocks` in `tests/examples/test_wired.py`.
