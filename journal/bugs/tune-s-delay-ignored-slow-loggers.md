# `tune` called a delay five minutes that took a slow logger three hours

**Found by.** A model testing the clients.

**How it showed.** Cables were read every 20 minutes, and hangers every 30 s. `tune` raised `on_rounds` to 10, “or 5 minutes”. A cable's
alarm then took 180.

**Cause.** A delay counts readings, and `tune` counted rounds.

**Fix.** The delays that it tries are timed by the slowest logger, and it prints both times.

**Cost.** Such a site keeps its short delay, and so gets higher thresholds, unless `--delay-minutes` allows more.

**Test.** `test_a_delay_is_timed_by_the_slowest_logger`.

**Attempts that failed.** None.
