# A long file's `unit` column blocked its temperatures

**Found by** a model that fed the forms of public loggers.

**How it showed.** No reading was judged, and the warning asked for °C.

**Cause.** The readings' unit was taken for the temperatures'.

**Fix.** A `unit` beside a `value` is that value's.

**Cost.** None is known.

**Test.** `test_a_temperature_beside_the_readings_needs_no_option`.

**Attempts that failed.** None.
