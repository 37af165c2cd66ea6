# A decimal comma in a message gave a reading 1,000 times too large

**Found by** a model that fed the forms of public loggers.

**How it showed.** `"604,300"` was saved as 604300, though the site set `decimal_mark = ","`.

**Cause.** Every message was read with a decimal point as its setting.

**Fix.** Text goes by the site's setting, and is held if it has two meanings. A JSON number means the same under any.

**Cost.** None is known.

**Test.** `test_a_decimal_comma_in_a_message_goes_by_the_site_s_setting`.

**Attempts that failed.** None.
