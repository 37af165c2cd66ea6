# A codec's keys were dropped or refused

**Found by** a model testing the feed.

**How it showed.** The Things Stack's `decoded_payload_warnings` were left out, so a filler raised an alarm. A codec's key `Device` held every uplink. An empty payload counted as a record.

**Cause.** The preset kept only the payload, and merged it with an envelope whose keys were sought in any letter case.

**Fix.** The warnings are a key like any other. A key in the declared letter case wins, and a codec's own `device` is `codec.device`. An empty payload is held as not decoded.

**Cost.** A codec that warns of a low battery has its uplinks held until `ignore` lists the warnings.

**Test.** `test_a_value_that_its_decoder_has_warned_of_is_held_until_the_warnings_are_ignored`, `test_a_codec_s_own_key_device_can_be_ignored`.
