# Beside a dated mesh, a report listed fed alarms from after its end

**Found by** the trial of many tellings.

**How it showed.** A past period's report had alarms that rose later, and described others as they stood at present.

**Cause.** The period counted as the latest if the mesh had no later round, and only the events of its last two rounds went by their times.

**Fix and cost.** A period is the latest only if neither side has a later round, and every fed round's event goes by its time. That costs one more request.

**Test.** `test_a_report_lacks_a_later_fed_alarm_that_was_saved_amid_a_dated_meshs_rounds`.
