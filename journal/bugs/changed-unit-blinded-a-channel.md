# A logger that changed a whole channel's unit was judged without a word

**Found by** a model that tried to break the feed's redesign.

**How it showed.** Values in mm/m were held against a threshold in microstrain.

**Cause.** The recorded units were overwritten before they were compared.

**Fix.** A new unit is recorded only once it is accepted, and that needs it to be the channel's `unit`. It has no known cost, and no attempt failed.

**Test.** `test_a_logger_that_changes_a_whole_channel_s_unit_is_held_until_the_site_does_too`.
