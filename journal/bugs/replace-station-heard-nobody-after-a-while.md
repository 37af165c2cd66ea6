# `replace-station` heard nobody once the station had been gone for a while

**Found by** a model testing restores.

**How it showed.** It said that every other station must answer, though both ran. That was first seen once, under load. Repeated calls showed it every time, from some seconds after the loss.

**Cause.** A station holds back its beats once 32 kB of them are unconfirmed, and those to a lost station never are. Only the answer to a clock sample confirms them, and `replace-station` gave none. Tests ran it before so many had gone out.

**Fix.** The limit on beats begins afresh with each connection (`test_beats_to_a_peer_that_was_down_hold_up_none_on_its_new_connection`). It answers clock samples, as a station does.

**Cost.** None.

**Test.** `test_replace_station_hears_a_station_whose_beats_have_long_gone_unanswered`.
