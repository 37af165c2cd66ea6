# A revision of six million sensors doubled every station's memory

**Found by** the first run of 1,000 meshes that had a revision.

**How it showed.** All three stations went from about 400 MB to 850 or 916 MB in the revision's first round, though it changed only a threshold and a `top`.

**Cause.** To find the sensors that await a letter, the alarm rules made two tables of four numbers for every sensor at once. That is 100 bytes a sensor, or 6 GB at the largest site.

**Fix and cost.** They compare 65,536 sensors at a time. For six million sensors the peak of that round's rules fell from 584 MB to 18, and their time from 1.2 CPU-seconds to 0.4.

**Test.** `test_a_revision_of_a_large_site_takes_the_rules_a_few_bytes_a_sensor`.
