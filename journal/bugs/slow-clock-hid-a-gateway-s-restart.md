# One slow clock misdated a lone station's rounds after the gateway had restarted

**Found by** a model reading [the promise check with real gateways](../promise-check-real-gateways.md), in which one wrong clock and another fault had misdated three rounds by 3 to 5 s.
That record is gone, so it is not certain that this was their cause.

**How it showed.** A station was alone with a gateway, which was away for 5 s. One of their two clocks was 4 s slow. The rounds that followed were dated 4 s early.

**Cause.** Of two clocks, the one that continued the log evenly counted. But across a change of clock any time may have passed, and the slow clock only happened to hide that.

**Fix.** On a new clock, the time that has kept step with the station's steady clock counts.

**Cost.** None.

**Test.** `test_a_lone_station_dates_a_restarted_gateway_s_rounds_truly_though_one_clock_is_wrong`.

**Attempts that failed.** 350 seeds of one wrong clock and one random fault among three stations misdated no round by over 3 s. It takes a station that is alone.
