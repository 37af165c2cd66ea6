# A late verdict that covered less than its round raised false alarms

**Found by** a model testing under load, and another testing the cluster.

**How it showed.** A leader that woke from a pause, or a spare that reached one gateway, judged saved rounds again from some answers.
That paged up to 200 alarms.

**Cause.** Late verdicts were judged apart from the rounds.

**Fix.** Rounds and late verdicts share [one count](../late-alarms.md). A reading that a round has had counts no more.

**Test.** `test_a_late_verdict_that_covers_less_than_its_round_did_raises_nothing`.
