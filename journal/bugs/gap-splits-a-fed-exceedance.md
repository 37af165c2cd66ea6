# A gap split a fed exceedance beside a mesh

**Found by** a model reviewing the code.

**How it showed.** A hanger stayed beyond its limit while its logger missed 20 records. Beside a mesh that gave two exceedances, and alone one.

**Cause.** A fed round was taken as a late verdict, which bridged no gap.

**Fix and cost.** All verdicts take one path. [The design](../exceedances-from-read-times.md) has the cost.

**Test.** `test_a_gap_in_late_readings_parts_no_overrun`.
