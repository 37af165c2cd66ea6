# A download of one record shows as an outage (open)

**Found by.** A model testing the clients.

**How it showed.** An hourly logger was played in downloads of 8, 1 and 7 records. None was missing, but the report gave 93.80%.

**Cause.** A single record gets `round_seconds` as its interval, and the last download's is not consulted.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_a_download_of_one_record_keeps_the_interval_of_the_last` is expected to fail.

**Attempts that failed.** None has been made.
