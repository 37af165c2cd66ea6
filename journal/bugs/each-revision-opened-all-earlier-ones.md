# Each revision made a host open the tables of all earlier ones

**Found by.** The script of an earlier bug, whose 1,010 revisions were no longer saved within 400 s. A model traced it.

**How it showed.** A host that played a file fell further behind with each revision.

**Cause.** Since dba6c482, each revision checks the tally. That walked back to the last change of roster, and opened every revision on the way.

**Fix.** The host keeps where each walk ended.

**Cost.** One entry in memory for each revision.

**Test.** `test_a_further_revision_opens_the_tables_of_no_earlier_one`.

**Attempts that failed.** None.
