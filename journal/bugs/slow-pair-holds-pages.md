# A pair with a very slow disk holds up pages and actions

**Found by** a model testing the alarms.

**How it shows.** One station was dead, another's syncs took 4 s, and a member failed in each round of 2 s. Pages waited up to 108 s, and every acknowledgement got 503.

**Cause.** A station with a pair pages only saved events, and each note took about 16 s to save. The round, its findings and the webhook's progress are saved one after another.
The webhook also waited for the newest findings before each delivery, though that one had long been saved.

**Fixed in part.** The webhook no longer waits for later findings. With 35 failing members at real stations, the longest wait from damage to page fell from 106 s to 68 s, in one run each.
An Alertmanager's turn still waits for them, as it must not fire what has just been acknowledged.

**Attempt that failed.** The webhook went on posting although its note of progress had timed out. The finder's case still failed, with waits of 75 s at the Alertmanager, so this was not kept.

**The idea then.** Send rises ahead once their findings have waited for long, as a lone station does.

**Tests.** `test_a_saved_alarm_is_delivered_while_a_later_one_is_still_being_saved`.

**Fixed** as [paging ahead](../paging-ahead.md) says.
