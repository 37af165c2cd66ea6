# A separator at the end of the header let a row shift

**Found by.** A model testing the input files.

**How it showed.** Under `round,S1,S2,` the row `1,1,5,2` gave S2 the value 5, without a word.

**Cause.** The empty heading counted as a column that is not read.

**Fix.** A number after the last heading is refused, and text there is noted. The cost: such a column of numbers needs
a heading.

**Test.** `tests/readings/test_doubts.py`.
