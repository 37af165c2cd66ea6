# A restart of `up` rebooted every sensor, and cost the next records

**Found by.** A model testing [downloads](../bookmarks.md#what-a-restarts-reboot-cost).

**How it showed.** The first new record of a download fell in a `refused` round. Of 6,000 sensors, the next lacked 1,099, 466, 197 and 97.

**Cause.** Simulated time stands still while no host runs, yet a host took any start after round 0 for a power cut. So the sensors lost
a clock that had not moved.

**Fix.** The station says in which slot it has set time going. A host that starts there boots its nodes from flash with the clock, as in
round 0. Only one that joins running hosts reboots them. The spare round before a new file is gone. On `steady` and on `steel`, with 6,000
sensors, the six rounds after a restart each covered at least as many as the last one before it.

**Cost.** The stations now wait 30 s for a host that stays away from such a start, as in round 0, and no longer 3 s. No round passes meanwhile.
That was [cured later](../waiting-for-hosts.md).

**Test.** `test_the_first_new_record_of_a_download_is_judged`, `test_a_deep_mesh_on_several_hosts_is_whole_in_every_round_of_the_next_download`.

**Attempts that failed.** None. Spare rounds were rejected, as a large mesh needs over 50 and they have no times of their own. Saving the
sensors' whole state was too: a running generator cannot be saved, and a killed host would still need this.
