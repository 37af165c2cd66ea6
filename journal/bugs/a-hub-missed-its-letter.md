# A hub that heard only its gateway missed its letter

**Found by** the fault simulation, in seed 5 of `--odd`.

**How it showed.** On two of seven seeds of the radio, the hub's readings were still outdated 60 rounds after new zeros.

**Cause.** Its link to the gateway was dead during the census, and came back. All its other links died later. Its 60 children still counted as proven ways to it, because their routes named it, so the gateway tried one after another.
Each failure also counted against the one link that worked, which the gateway heard in every round.

**Fix and cost.** Once a letter is overdue and the gateway hears its sensor directly, every other spell of 12 rounds uses that link. Those two seeds take 30 and 31 rounds. If that link works only one way, half of the spells are wasted.

**Not taken.** To forget the census for any link that the gateway hears would also bring back links that lose nine frames in ten, which are heard after many tries.

**Test.** `test_a_hub_that_hears_only_its_gateway_gets_its_letter`.
