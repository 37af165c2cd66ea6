# An action covered what happened while it was on its way

**Found by** a model reading the project's own stated limits.

**How it showed.** An acknowledgement without `round` that was saved just after an alarm was raised again covered the worse state.
A shelving with `notes` could likewise replace a shelf that overtook it.

**Cause.** The first was not checked at all. The second was checked before saving, and not at its place in the log.

**Fix.** An action saves the last round that its station had, and the `notes` that it was given, and both are judged in the log.
What a client that sends no `round` had read before its request, no station can know.

**Test.** `test_an_acknowledgement_without_a_round_covers_no_rise_that_overtakes_it`,
`test_a_shelving_replaces_no_shelf_that_overtakes_it`. Requiring `round` was rejected: it would break documented programs.
