# Two lives of a host could draw the same name

**Found by** a model reading the journal's admissions. It was never seen to happen.

**How it showed.** Once in 16 million restarts, two lives of a simulated host would draw the same number. [Two plans could then have one name](two-plans-had-one-name.md), which can give a wrong verdict.

**Cause.** The number had 24 bits.

**Fix.** It has 46. [That costs](../names-of-lives.md#from-24-bits-to-46) a restarted host's mesh about 1% more bytes.

**Tests.** `test_two_lives_draw_the_same_number_less_than_once_in_a_trillion_times`, `test_a_name_of_any_life_crosses_the_air_and_tells_its_row`.
