# A takeover passes a fifth of raw (open)

**How it shows.** Of two gateways with 800 sensors, one dies in round 5. Rounds 10 to 19 then take 23 to 30% of raw on eight seeds. At 2c98d2ff they took 14 to 21%. This is a regression, which came with 7903753b.

**Cause.** A gateway now chooses its detours anew whenever an escort's route has been mended, which a graft always does. That issues 196 mends in round 9, and they take about 430 kB.
Before, the same 196 were issued once the traffic's state changed, which on the traced seed was round 19. So the cost is old, and now comes at once.

**Options, neither tried.** `Mends` could leave a deputy's detours as they are until that state changes, but the graft then goes without its detours for longer. Or the mends could be made cheaper: each takes over 2 kB on the air.

**Test.** `test_a_gateways_outage_keeps_its_neighbour_under_a_fifth_of_raw`
