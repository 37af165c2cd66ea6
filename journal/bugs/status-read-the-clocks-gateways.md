# A station could end when a gateway came or went while its status was read

**Found by** reading every path on which one of a station's threads reads another's state.

**How it showed.** It was never seen in a run. While another station was away, the status walked the clock's set of gateways, which
the port's thread changes. The `RuntimeError` would have been a 500 in a request, and the station's end in the status's timer.

**Fix and cost.** The port's thread works the answer out at each step, and other threads read only that. A test in
`tests/station/test_reach.py` connects a gateway before each line of the reader, and failed before.
