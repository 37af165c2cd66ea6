# Works on a fed gauge began with the mesh's next round

**Found by.** A model testing the cluster.

**How it showed.** A gauge that was unplugged within its works paged `no_reading`. Beside a dated mesh, works by `seconds` never covered it. A slow logger's works began and ended late.

**Cause.** There was one schedule, with the mesh's next round for the present, and the mesh's lag.

**Fix.** [Each side has its own schedule and lag](../the-fed-sides-time.md).

**Cost.** Works that 0.5.0 had ended no longer excuse fed records that come after the upgrade.

**Test.** `test_works_excuse_a_fed_gauge_from_its_next_round_until_their_end` and `test_works_allow_for_a_slow_logger_beside_a_mesh`.

**Attempts that failed.** None.
