# Open: a pair with a very slow disk holds up pages and actions

**Found by** a model testing the alarms.

**How it shows.** One station was dead, another's syncs took 4 s, and a member failed in each round of 2 s. Pages waited up to 108 s, and every acknowledgement got 503.

**Cause.** A station with a pair pages only saved events. Why they take so many syncs to save has not been traced.

**Attempt that failed.** The webhook went on posting although its note of progress had timed out. The finder's case still failed, with waits of 75 s at the Alertmanager, so this was not kept.

**Left to try.** Send rises ahead once their findings have waited for long, as a lone station does.

**Test.** `test_an_alarm_goes_ahead_while_the_pair_is_too_slow_to_save_its_event` is expected to fail.
