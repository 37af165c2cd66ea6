# A past report chose the fed side's alarms by the mesh's rounds

**Found by** [the trial of many tellings](../many-tellings.md).

**How it showed.** Beside a mesh that played last year's file, a report lacked an alarm that was reset only after its period. Beside a mesh without rounds, it listed one that was reset before.

**Cause.** Actions and late events of fed alarms went by their round, which says only how far the mesh had come. And an action that named alarms of both sides bore the mesh's date in all its events.

**Fix.** Every event of a fed alarm goes by its time. An action gives each fed alarm's event the fed side's time, in a field that events already had.

**Cost.** A report on two sides reads all events, as no round says which of them it could skip. Actions on both sides that were saved earlier keep the mesh's date.

**Test.** `test_a_mix_of_tellings_gives_the_true_figures`, with seeds 2006 and 3029, and `test_one_shelving_of_both_sides_tells_each_alarm_its_own_end`.
