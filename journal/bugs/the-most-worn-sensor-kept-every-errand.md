# The most worn sensor kept every errand

**Found by.** A model tracing the worst-off sensor's charge.

**How it showed.** On `field`, one neighbour of the gateway paid 1,119 µC a round though it was never on the trunk. The five worst together averaged 829.

**Cause.** Parcels, detours and the fallback weighed wear so gently that the best link won, however worn its sensor was.

**Fix.** In a calm mesh they go up to 25 hops further to spare the very worst-off. That sensor then paid 877.

**Cost.** Schedules arrive some rounds later, and take 0.2 to 0.3 points more of raw on `traffic`. One run was worse in the rain.

**Test.** `test_parcels_take_a_poorer_link_to_spare_the_worst_off_only_while_the_mesh_is_calm`.

**Attempts that failed.** [The entry on errands](../errands.md#what-was-tried) has them.
