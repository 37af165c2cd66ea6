# A takeover passed a fifth of raw for ten more rounds

**How it showed.** Of two gateways with 800 sensors, one dies in round 5. Rounds 10 to 19 then took 23 to 30% of raw on eight seeds. At 2c98d2ff they took 14 to 21%.

**Cause.** Since 179d6117 a gateway chose its detours anew whenever an escort's route had been mended, which a graft always does. That issued 196 mends in round 9, of about 430 kB on the air.
Before, the same mends came once the traffic's state changed, which might be never.

| option | rounds 10 to 19, of raw |
|---|---|
| No mends that only take watches away, which leaves about 100 | 20 to 29% on four seeds |
| [And no hurried repeats of the rest](../patches/cheaper-graft-mends.patch) | 20 to 27% on four |
| No detours until the traffic's state changes, as before | Not played. A calm graft might never get them |
| **The same, but at most for 20 rounds** | 15 to 16% on seven seeds, and 22% on the eighth |

**Fix.** The last. It moves the cost, and saves it only if the gateway is back within ten minutes. A longer absence has about eight rounds of 30% from round 25 on, and rounds 10 to 39 take 17 to 19%.
Trouble brings them sooner: on the test's seed they begin in round 19, as at 2c98d2ff. The bound on rounds 18 and 19 alone, which stood in while the test was marked, is gone again.
Until then, a break in a new hop of the graft has no detour. Any break or fade ends the wait, so a short run of `storms-2` gave the same figures as before.

**Tests.** `test_a_gateways_outage_keeps_its_neighbour_under_a_fifth_of_raw` and `test_a_graft_that_lasts_gets_detours_though_nothing_breaks`.
