# The report found blind parts that were none, and missed others

**Found by.** A model testing the clients.

**How it showed.** After a revision, one dead sensor of 200 made every round a gap. A loss of 100 neighbours was missed.

**Cause.** A loss kept the channel and the stretch of the revision in which it began. Stretches had fixed borders.

**Fix.** Losses are weighed against each revision's roster, with a sliding stretch.

**Test.** `tests/web/test_report_truth.py`.
