# A tight limit gave one endless exceedance

**Found by** a model testing exceedances.

**How it showed.** Some sound sensor passed the limit anew every few rounds. Two real overloads, 50 minutes apart, were one exceedance with the larger one's peak.

**Cause.** Passings joined as long as each followed the one before, without any end.

**Fix.** A member that passes the same limit anew begins the next exceedance. [The design](../exceedances-from-read-times.md#where-a-chain-ends) has the options.

**Cost.** Each station files its exceedances again once. Past counts can rise, where two overloads had been joined by a third between them.

**Test.** `test_each_overload_is_listed_though_sound_sensors_keep_passing_a_tight_limit`, and the seeded logs of `tests/exceedances`.
