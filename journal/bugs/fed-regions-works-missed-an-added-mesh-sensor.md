# Works on a fed region did not excuse a mesh sensor that was added there

**Found by** a model testing [the fed side's time](../the-fed-sides-time.md), on the day of that change.

**How it showed.** A revision added a mesh sensor to a region under works that had only fed gauges. The works listed it, but it paged as absent.

**Cause.** Works were booked only on the sides that had sensors in them, and were passed on only from the mesh to the fed side.

**Fix.** The mesh takes over the fed side's works once they have a sensor of its own, and its rounds' time lies in them. Without that second condition, a mesh with old dates would never end them.

**Cost.** Beside a mesh with other dates, such a sensor is still not excused.

**Test.** `test_works_on_a_fed_region_excuse_a_mesh_sensor_that_a_revision_puts_there`.
