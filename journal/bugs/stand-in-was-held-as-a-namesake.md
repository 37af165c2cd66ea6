# A LoRaWAN device that stood in was held as a namesake

**Found by** a model testing the feed. It was never released.

**How it showed.** Amid a backlog of 20,000 uplinks, all 200 of a stand-in were held, with a false `unreached` page.

**Cause.** The backlog's end was read first. That showed the usual device as sending both before and after each of the stand-in's records.

**Fix and cost.** A record that is read before its turn notes no device. It is taken if its device has been the sensor's only one lately, and otherwise waits for its turn.

**Test.** `test_a_device_that_stands_in_amid_a_long_backlog_is_no_namesake`.
