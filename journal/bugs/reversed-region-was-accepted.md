# Works accepted a region whose ends were reversed

**Found by** a model testing works.

**How it showed.** A slip such as 300 to 35 for 300 to 350 excused most of the site.

**Cause.** The two ends were sorted.

**Fix.** A request with reversed ends is refused. Works that are saved keep their meaning.

**Cost.** A program that sent the ends in either order must now sort them.

**Test.** `test_a_region_whose_ends_are_reversed_is_refused`.
