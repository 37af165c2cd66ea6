# Restarting the hosts one by one on a new download mixed two records

**Found by** a model testing the stations.

**How it showed.** One of two hosts with a cut mesh, and the stations, were restarted on a download that began 40 records on. The stations dropped the other host, but its
sensors went on reporting through its neighbour's gateway. For 26 rounds, exact verdicts mixed two records and listed false outliers.

**Cause.** Hosts admitted each other's frames by their revisions and `[readings]`, but not by their files' times.

**Fix and cost.** A host tells its neighbours how its readings are dated, and hears none whose are dated otherwise. Those sensors are `unreached` until their host is restarted.

**Test.** `test_a_host_hears_no_radio_of_a_neighbour_on_another_download`.

**Attempts that failed.** [Withholding the clock](host-on-another-download-was-started.md) stopped only a host that was starting.
