# A distance that grew tenfold paged nobody

**Found by** a model comparing the tests of 0.5.0 with those of 0.4.1.

**How it showed.** A hanger lay 1.5 d below its twins, paged, and was acknowledged. A lasting load then lifted all twins, but not it. Its distance grew to 15 d, and nobody was paged. 0.4.1 had paged.

**Cause.** [A mark](../marks-and-deadbands.md) had a deadband for its value only. The test that demanded the page had been deleted, and the audit's checker forbade the page.

**Fix.** A listing is also news if its distance is twice the mark's, and 4 d more. Three things lengthen a distance without any damage, and none of them counts:

- Missing sensors. The listing must be certain, or its verdict must cover as many sensors as the mark's. The second half serves a mesh that has k dead sensors, where nothing is certain.
- A revision of the channel's k, members or baselines. The leap at the first listing under it is taken off.
- Behind a feed, peers that have failed. The distance of a sensor that only lacks peers is measured past its crowd.

**What failed.** The first version took off only the sensor's own new zero. It paged for a new k, and for each sound member of a mended crowd. Existing tests showed both.

**Cost.** None was seen: [the count of pages](members-that-leap-to-a-slight-outlier.md) is the same for unchanged, mended and sound hangers. A stored listing has one more number.

**Tests.** `test_an_outlier_that_takes_none_of_a_load_pages_once_at_its_new_distance`, `test_what_a_new_zero_adds_to_a_distance_is_no_growth_and_hides_none`,
and `test_a_revision_that_leaves_distances_alone_hides_no_growth_in_its_first_round`, which is back as it was.

**Still open.** A listing is certain even if its nearest peers gave no reading, so the longer distance pages once more. Demanding the mark's coverage of every listing was tried.
One dead gauge anywhere then hid a hanger that took none of a load, so it was dropped. `test_an_outlier_that_has_not_moved_does_not_page_again_when_its_peers_give_no_reading` is expected to fail.
