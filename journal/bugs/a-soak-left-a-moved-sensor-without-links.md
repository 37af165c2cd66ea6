# The fault simulation left a moved sensor without links

With `--bridges --revisions 1`, seed 772007 never covered sensor 58 again. No verdict was wrong, and the firmware was not at fault.

A revision had moved the sensor, which gave it new links. A later fault cut every link of the mesh, and its end restored those of the first survey only.
So the sensor scanned for beacons that it could not hear. The end of such a fault now restores the added links too.

`test_the_faults_of_a_bridge_end_also_on_the_links_that_a_revision_adds` holds it.
