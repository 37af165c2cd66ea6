# A next download in another unit was played without a word

**Found by.** A model testing the commands as a user.

**How it showed.** One download was headed `µm/m` and the next `mm/m`. Every round was complete, and a jump of 30 thresholds raised nothing.

**Cause.** Units were compared only within one file.

**Fix.** A next file must give each channel in the unit of the last file that named one, or in the channel's own `unit`. Hosts keep the
former in [their tally](../bookmarks.md#what-a-host-remembers-of-played-files).

**Cost.** After an upgrade or the loss of a host's folder, only the channel's `unit` is known. If the labels differ from that, the next download is refused until they are settled.

**Tests.** `test_a_next_download_in_another_unit_is_refused`, `test_a_next_download_is_held_against_its_channel_s_own_unit`.
