# Two gateways that return by turns hold up a sound one

**Found by** a model testing the stations, from the code.

**How it shows.** A station is away, and three real gateways restart. One stays. The others are each up for 10 s in 50, by turns. In simulated time, no gateway is started in ten minutes.

**Cause.** A gateway that was gone for over 30 s [counts as a new arrival](restarting-gateway-held-a-restart.md), which begins the 30 s of waiting for the absent station again.

**Test.** `test_gateways_that_return_by_turns_hold_up_no_sound_one` failed with two such gateways, and passed with one.

**Attempts that failed.** None was made. A bound from the first arrival would end it, but a wait that ends early can make the absent station's verdicts late.

**Fix.** A start no longer waits for an absent station, as [a new clock](../drawn-clocks.md) takes no number from it. A gateway also counts as an arrival only once in each wait for the others.
