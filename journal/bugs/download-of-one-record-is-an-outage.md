# A download of one record shows as an outage

**Found by.** A model testing the clients.

**How it showed.** An hourly logger was played in downloads of 8, 1 and 7 records. None was missing, but the report gave 93.80%.

**Cause.** A single record gets `round_seconds` as its interval, and the last download's is not consulted.

**Fix.** A file of one record that states no interval keeps that of the log's last placing. A log's first file has none to keep.

**Cost.** None.

**Test.** `test_a_download_of_one_record_keeps_the_interval_of_the_last`.

**Attempts that failed.** None.
