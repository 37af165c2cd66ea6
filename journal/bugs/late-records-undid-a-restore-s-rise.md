# Late records undid the rise after a restore

**Found by** a model running `python -m benchmarks.tellings --first 8330006 --seeds 1 --only damage,late,restore`.

**How it showed.** A damaged sensor had been acknowledged, and its logger's link was down across a restore. Neither its late nor its live listings raised the alarm again, though a restore may have lost a reset.

**Cause.** A restore ends the spell by pretending that many sound readings have followed. A late listing counted the sound readings before it anew, found none, and so joined the old spell.

**Fix.** The course records after which listing it was made to end, and a late listing keeps that break.

**Cost.** One more number for each such alarm.

**Test.** `test_damage_rises_once_after_a_restore_though_its_logger_is_late`.
