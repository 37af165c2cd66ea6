# A download with an earlier one's `start_time` is misdated and played again (open)

**Found by** a model testing next downloads.

**How it shows.** Two downloads of elapsed times began at 00:00 and 00:20. The third was the logger's whole memory, from 00:00 again. `up` noted that
revision 1 stays in force, and played it from 00:20. So 12 records were saved twice, and 24 rounds were dated 20 minutes late.
In one run, moving `start_time` by two hours then played the whole file again, which it did not before files were known by their readings.

**Cause.** By reading: a folder that equals an earlier revision is taken for a stale one, while its readings file is still played.

**Test.** `test_a_download_that_begins_where_the_first_did_plays_no_record_again` is expected to fail. No fix was tried.
