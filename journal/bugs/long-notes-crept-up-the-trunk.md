# Long notes crept up the trunk by one hop in a round

**Found by** a model that followed every note of a snapshot on a wrong survey.

**How it showed.** 279 of 1,200 reports of the census took six to eight rounds, so the first measured schedule was made without them. Receipts and a snapshot's replies were held up in the same way.

**Cause.** A relay sent its long notes only once it awaited no child. Behind a break it awaited one until the final call, and it was then too late.
The notes rode with its next report, and waited again at the next relay.

**Fix.** Long notes wait for a child only as long as a report does. In the same run no note then took over two rounds.

**Cost.** Above a break, the notes of one round can go in several messages. Two reference sites were played on one seed each, with this and [the related fixes](revision-on-a-wrong-survey.md).

| site | coverage | share of raw | years |
|---|---|---|---|
| `traffic` | 0.99984, from 0.99996 | 16.0%, from 15.9% | 4.43, from 4.46 |
| `field` | 0.9934, from 0.9915 | 13.7%, from 14.2% | 4.57, from 3.88 |

On `traffic`, with seed 57311, 216 sensors were out in rounds 750 to 752. That was not traced.

**Test.** `test_the_first_measured_schedule_lacks_no_report_that_waited_behind_a_late_child`.

**What failed.** The first form of this rule also applied during a call, where long notes never follow. A relay then looped without end.
`test_long_notes_hurry_no_relay_that_awaits_an_answer_to_a_call` guards against that.
