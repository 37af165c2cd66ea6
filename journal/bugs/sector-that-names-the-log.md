# The last station started empty without the sector that names its log

**Found by** a model fixing [the loss of a last copy](last-copy-set-aside-whole.md).

**How it showed.** With 512 zeroed bytes over the log's identity, the only station that was left set all its sound rounds aside.

**Cause.** The identity and the replacements were stored once, and the records cannot give them back. The log's end lay in the same sector.

**Fix.** Those rows are copied to another page of the file, in the transaction that changes them, and at the first write after each start.
A rebuild reads both copies, and takes the log's end from the records. The new store counts as having lost data, like a backup.

The copies are rows of the table `damaged`, as 0.4.0 refuses a file with a further table. A file beside the store was rejected, since it
would outlast a restore and then name another log.

**Cost.** One more page is written when a station starts or is replaced. A store of 0.4.0 gets its copies at its first start.

**Test.** `test_the_last_station_keeps_its_rounds_without_the_sector_that_names_its_log`, for the sector and for its whole page.

**Attempts that failed.** None.
