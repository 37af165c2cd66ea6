# `tune`'s five minutes were 100 on the fed side

**Found by** a model using the product as an engineer.

**How it showed.** It raised `on_rounds` to 10 for a mesh, and a hanger that a logger read every ten minutes then paged nobody for 80.

**Cause.** The slowest sensor was sought only by the mesh's rounds.

**Fix and cost.** It is sought on both sides. A site with a slow logger so gets no longer delay for its mesh, and a higher threshold instead.

**Test.** `test_a_delay_is_timed_by_the_fed_sides_rounds_too`.
