# A fed gap that had ended was raised a second time

**Found by.** A model testing the cluster.

**How it showed.** After an outage of the pair, the id that had gone ahead was raised for a gauge that read again, and paged.

**Cause.** The saved alarm seemed to have ended before the page, as the mesh's rounds were compared. A batch saves its fed rounds first.

**Fix.** Fed alarms are compared by their times.

**Cost.** None.

**Test.** `test_the_page_of_a_fed_gap_is_merged_if_an_alarm_has_ended_since_its_time`.

**Attempts that failed.** None.
