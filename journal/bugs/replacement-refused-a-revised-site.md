# A replacement refused to start on a revised site

**Found by.** A model testing the operator's tools.

**How it showed.** After `replace-station --accept-loss` the station exited with `holds the log of another site`, and
nothing was saved.

**Cause.** A store without revision 0 had its site folder compared with the log's first fingerprint, unless it was
marked as having lost data. An accepted loss clears that mark.

**Fix.** A replacement's disk is known by its number, and is compared only once it has caught up and still has no
revision 0.

**Test.** `test_one_station_of_three_is_left_and_the_old_disks_are_refused`.
