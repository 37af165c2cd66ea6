# A longer `off_rounds` hid a mended sensor's second failure

**Found by** a model testing the cluster under load.

**How it showed.** An acknowledged alarm became resettable, and `off_rounds` was revised from 10 to 12. Forty rounds later the hanger failed again, and nobody was paged.

**Cause.** A track that late verdicts may still change rests with just enough absences to end its spell. It was always read by the present delays, so the old spell
lasted again, and the new listings counted as told. A second absence was hidden in the same way. A shorter `on_rounds` made a false alarm of listings that were long over.

**Fix.** When the delays change, each track gives up the ended spells that the new ones would revive. A resting track that they would make due is dropped.

**Cost.** Late verdicts cannot disprove a spell that was given up, and those that fill its gaps may page again.

**Test.** `test_a_longer_off_rounds_hides_no_second_failure_of_a_mended_sensor`, and the two tests after it.
