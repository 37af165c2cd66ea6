# Some unclear cells were judged as values, and a plain roster was refused

**Found by.** A model reading the project's records; the columns and dates, a model testing the input files.

**How it showed.**

- A record that was cut to `10.` was read as 10, with a note.
- A roster with tabs and an `x` of `101.125` beside `100`, which 0.2.0 read, was refused for its thousands.
- A filled column without a heading, such as one of `PM`, was dropped in silence.
- A `Date` of 2027-03-27 beside a `Time` of 2027-03-29 08:00 was not refused.

**Cause.** A cut was known only by its length. Any whole number of three digits
spoke for thousands, even one of the decimal's own size. Only cells after the last heading were looked at. The two dates'
numbers were compared as sets.

**Fix and cost.** A short row that ends within a number is cut.
In a roster only a decimal below 100 is doubted. Every cell
without a heading is noted, and the dates' numbers are counted.

**What no reader can tell.** A sound logger writes the very bytes of the other cases: three decimals with commas, a gauge that
falls from 998 to 1.002, a reading of 999, -9999 among -9950 and -10020, and a short row that ends in `10.2`. Refusing them
would refuse ordinary files. The marks between thousands, 9999 and -9999 are still open, each with a test that is expected to fail.
The other two are among the README's limits.

**Test.** `tests/readings/test_unclear.py`, and the last three in `test_doubts.py`.

**Attempts that failed.** Refusing a lone 9999 stopped sites that 0.2.0 played, as a converter at its limit reads all nines. It is
only noted again.
