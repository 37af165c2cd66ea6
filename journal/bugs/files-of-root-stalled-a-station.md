# A folder that root had restored stalled its station

**Found by.** A model reading the code.

**How it showed.** The station said only that it could not write.

**Cause.** systemd hands over nothing below a state folder that has the right owner, and the steps named no user.

**Fix.** The unit names the station's own folder too, which has not been tried under systemd. The log names the file and
its owner, and the steps name the user.

**Test.** `test_a_station_says_that_a_restored_folder_belongs_to_someone_else`.
