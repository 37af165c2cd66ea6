# When the rest of a channel failed like its alarmed hangers, every alarm cleared

**Found by** a model testing the stations.

**How it showed.** Five hangers fell by 10 d, one by one. Then all others did. The five alarms cleared, though none of their values had moved.

**Cause.** The crowd's leap was taken for a load, so home moved onto the damage.

**Fix and cost.** A load would have moved the sensor too. So a proved outlier is not back if home has leapt to it, unless it was listed because its crowd had just left.
A gauge that a lasting load reaches `on_rounds` before all others reads the same, and needs a reset. On 400 seeded sites, three alarms fewer clear, and one more sound gauge ends in alarm.
A whole crowd that comes by under 2 d a round still passes for temperature.

**Test.** `tests/alarms/test_cascade.py`. No attempt failed.
