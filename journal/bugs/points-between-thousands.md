# Marks between thousands were doubted only as commas in readings

**Found by.** A model testing the input files.

**How it showed.** `1.002` beside `998`, saved with tabs, was read a thousand times too small, and so was a `zero` of
`1,002`.

**Cause.** The check knew one mark and one file, and missed a whole number in an earlier batch.

**Fix.** It holds for both marks, in the roster by column, and in `import-toa5`. Between commas such a point is only
noted, as many programs write those very bytes for decimals.

**Test.** `tests/readings/test_doubts.py`.
