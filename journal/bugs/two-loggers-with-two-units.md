# Two loggers' units in one channel were compared without a word

**Found by** a model that fed the forms of public loggers.

**How it showed.** 0.6 mm/m was compared with 600 µm/m, and sound gauges alarmed.

**Cause.** Each file's labels were checked only against each other.

**Fix.** The spool records each sensor's unit. A logger whose unit is not its channel's is held.

**Cost.** None is known.

**Test.** `test_a_logger_with_another_unit_is_held_until_the_site_passes_its_label`.

**Attempts that failed.** None.
