# Medians that a sensor still held could not be fetched

**Found by.** A model testing the mesh.

**How it showed.** An operator asked for the history of a sensor without power, again three hours later, and again after its return. The
last was `done`, and lacked the first hours in silence.

**Cause.** The second request left out what the first still awaited. Once the first was given up, the third left out all that the second had
asked for or skipped.

**Fix.** When a history is given up, so are the later ones that relied on it, and the next asks for everything.

**Cost.** That request can fetch some readings a second time.

**Test.** `test_a_history_asks_again_for_what_a_chain_of_earlier_ones_has_left_to_one_that_was_given_up`.

**Attempts that failed.** None.
