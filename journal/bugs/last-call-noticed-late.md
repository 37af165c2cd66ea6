# A round that waited to its last call was served after its deadline

**Found by.** The promise check, which saw a round served 30.2 s after its readings. That run was not traced; a model
found this cause by reading.

**Cause.** A station's clock moves with the hosts' reports, once a second. They were told to report at the call only
while no gateway was up. So a wait for a repair, due to end at 29.4 s, could last until the next round's first report.

**Fix.** Hosts are also told the last call of a round that still waits. It costs one report each in such a round.

**Test.** `test_hosts_report_at_the_last_call_of_a_round_that_still_waits` in `tests/station/test_port_server.py`.
