# From its second start on, `up` dropped misspelt names in silence

**Found by** a model testing the readers.

**How it showed.** New rows of a long file spelt `S0` as `S-0`. `check` refused the file, but `up` on an existing folder said nothing, and the sensor's
damage was never flagged. Columns of a wide file and names in events.csv went the same way, on any host.

**Cause.** A process reads its folder before it knows the log, so it lets every name pass. Nothing looked at those names afterwards.

**Fix and cost.** The names that passed are kept. Once the revisions are known, `up` and each host note those that none has. It is no refusal, as a
new sensor must get its readings before its revision, and a restart in between must work. So whoever overlooks the note still loses those readings.

**Tests.** `test_only_the_names_of_revisions_are_passed_over_in_silence`, `test_an_event_for_a_name_of_no_revision_is_noted`,
`test_a_misspelt_name_in_the_next_download_is_noted_by_up_and_by_the_host`.

**Later.** Such a name is now [refused](../site-one-meaning.md#names) where a sensor lacks its reading. The tests are
`test_a_name_of_no_revision_is_refused_where_a_sensor_lacks_its_reading` and `test_an_event_for_a_name_of_no_revision_is_refused`.
