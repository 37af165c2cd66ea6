# A NaN blanked all numbers with long exponents

**Found by** a model testing the feed as its users would.

**How it showed.** A logger wrote `6.012000E+002`. Once one gauge gave `NaN`, every number of the message was no reading.

**Cause.** The repair of such a message took each exponent of three digits for an overflow.

**Fix.** It blanks only a number that is not finite.

**Test.** `test_a_nan_blanks_no_number_whose_exponent_has_three_digits`.
