# A revision on a wrong survey cost other sensors their readings

**Mostly fixed.**

**Found by** `test_a_revision_on_a_wrong_survey_costs_no_sensor_that_it_does_not_touch`. A model traced it.

**How it showed.** On 26 of 56 seeds, some round lacked up to 213 sensors that the revision did not touch.
[The retries of parcels](last-letters-lag-after-a-storm.md) were suspected, but the code from before them fails on 27 of those seeds.

| cause | fix | test |
|---|---|---|
| A report came both by the trunk and by the fallback. The call then took only the trunk, whose installed detours led through dead links | On an installed schedule, a call retraces such a copy too | `test_a_call_retraces_a_stray_copy_of_a_report_that_the_installed_trunk_has_brought_too` |
| All of a relay's ways in the fallback were poor. Its new ways waited behind mends and letters for ten rounds | Such a sensor's route is sent first | `test_sensors_whose_ways_are_all_dead_are_the_first_to_be_sent_new_ones` |
| The gateway read the receipts for mends only before its first call. This was found by reading | It also reads them at the round's end | `test_a_mends_receipt_counts_though_it_comes_after_the_standing_pass` |

With these and [quicker notes](long-notes-crept-up-the-trunk.md), 5 of the 56 seeds fail. They lose 262 readings in place of 2,360.
On 18 other sites of that kind the gain is unclear: 3 fail in place of 5, and they lose 252 readings in place of 256.

**Cost.** Such a call wakes the sensors that carried the copy, and is answered twice.

**Still open.** A second call can leave so late that a detour does not fit. One of the test's eight seeds is expected to fail.
