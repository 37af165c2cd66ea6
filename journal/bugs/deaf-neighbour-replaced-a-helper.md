# A neighbour that could not hear a guest replaced its helper

**Found by** a model that played `test_routes_from_a_gateway_that_cannot_hear_them_do_not_keep_them_out` on more seeds.

**How it showed.** A guest dropped out for up to a dozen rounds, on one or two of ten seeds.

**Cause.** A sensor took the sender of the latest hail as its helper. A hail shows only that the link works towards the sensor.

**Fix.** A sender that has failed to take its cargo in two rounds does not replace a helper that has not.

**Cost.** None is known.

**Test.** `test_an_invite_over_a_link_that_takes_no_cargo_does_not_replace_a_helper_that_does`.
