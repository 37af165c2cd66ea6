# A snapshot blamed sound gauges for having no reading

**Found by.** A model testing the mesh.

**How it showed.** A relay had just become a gauge, and its letter had not arrived. The snapshot said that its gauge gave no reading.

**Cause.** A sensor's own reason came before the test for an outdated calibration, though having no reading depends on the calibration.

**Fix.** No reading under an outdated calibration is `outdated`.

**Cost.** None.

**Test.** `test_no_reading_under_an_outdated_calibration_does_not_blame_the_gauge`.

**Attempts that failed.** None.
