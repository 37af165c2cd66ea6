# A run of short rows was left out as cut

**Found by.** A model testing the input files.

**How it showed.** When the last gauge died and its neighbour went slack, all 40 later records were dropped, with a
note.

**Cause.** A row was compared only with those that had been kept, so the new shape was never learnt.

**Fix.** A row is cut only if neither neighbour ends in the same column. The cost: two cuts in a row at one column are
read, with a note.

**Test.** `tests/readings/test_doubts.py`.
