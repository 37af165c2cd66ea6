# Behind a late logger, one spike latched a certain alarm

**Found by** a model testing [the one count](../late-alarms.md). No release had it in this form.

**How it showed.** Of the fullest verdicts only one listed the sensor, and the alarm was never disproved.

**Cause.** The uncertain listings after it completed the spell. One certain listing ended the wait, and barred a disproof.

**Fix.** A sensor whose listings are being overruled needs enough certain ones. An alarm can be disproved until it no longer needs an
uncertain listing.

**Test.** `test_behind_a_late_logger_only_enough_certain_listings_raise_an_alarm`.
