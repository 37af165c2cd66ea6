# A hanger that was damaged from the start was not raised again when it went slack

**Found by** a model testing the alarms.

**How it showed.** It read 395 from round 0, between hangers at 600 and the deck at 150, and was acknowledged. It fell to 145, and got only the event `hidden`.

**Cause.** With no home, a move into the nearest crowd passed for a repair. A deck gauge that read 395 from the start, and is mended, gives the same values.

**Fix.** No value tells the two apart, so the one that is damage decides, and the exception is gone. Only a move into a channel's only crowd
is still no growth, as every sound gauge lies there.

**Cost.** The repair of a gauge with an unknown home, or with two, can raise its alarm again, at a higher severity. That alarm needed a reset anyway. In 150 seeds each:

| site | raised again while damaged, before | after | raised again while sound, before | after |
|---|---|---|---|---|
| `DamagedSite` | 446 | 449 | 7 | 41 |
| `HarshSite` | 244 | 266 | 51 | 97 |
| `StraySite` | 388 | 416 | 15 | 41 |

On the same saved rounds, `raised` events went from 289 to 296 on `steady`, and from 149 to 157 on `drift`.

**Test.** `test_a_hanger_that_was_damaged_from_the_start_is_raised_again_when_it_goes_slack`, in `tests/alarms/test_proof.py`. The next test
plays the mirror image of that story first, and now expects that to be raised again too.

**Attempts that failed.** Counting only moves of over 3 d, or 5 d, saved 6 and 11 of those 15 events, but would miss a hanger that reads nearer to the deck.
