# A mesh's exceedance had no peak behind eight worse sensors

**Found by** a model reading the design of exceedances.

**How it showed.** Eight broken gauges lay far beyond `high`. A lorry took twelve others beyond it, and that exceedance had no peak.

**Cause.** A mesh names every sensor beyond a limit, but sends the values of only the furthest eight.

**Fix.** If none of the eight has passed the limit anew within `off_rounds`, the round asks for the values of up to 256 sensors that have. The first version looked at one old round only, so one blank reading of a broken gauge switched it off. That is the pass which already fetches a lacking pin, so neither the firmware nor the wire changes.
Under too tight a limit every round has newcomers. So a station earns one such pass in 16 rounds, and saves up 32.

**What was not built.** Leaving watched sensors out of the furthest eight would need no pass, but changes every summary, and fails for more broken gauges than are watched. Sending all values beyond a limit would flood the relays.

**Cost.** On a tree of 1,500 sensors with 200 newcomers, those rounds' verdicts took 15.5 s instead of 6.9 s, and the gateway's link carried 550 bytes instead of 200. The overload's page waits for that. A round without time for the pass goes without it. Other rounds are unchanged.

**What is left.** Behind eight worse sensors, the peak is that of an exceedance's first `off_rounds`, and of its watched members after that.

**Tests.** `test_a_mesh_s_overload_has_its_peak_behind_eight_worse_sensors` and `tests/station/test_newcomers.py`.
