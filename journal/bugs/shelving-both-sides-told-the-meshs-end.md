# Shelving both sides told the mesh's end for the fed shelf

**Found by** a model testing [the fed side's time](../the-fed-sides-time.md), on the day of that change.

**How it showed.** One request shelved a fed alarm and an alarm of a dated mesh. The fed alarm's event and `actions` gave the mesh's end, months from the one in the list.

**Cause.** An action is stored once, with the mesh's shelf, and events showed that.

**Fix.** They show the fed shelf that the event itself holds.

**Cost.** A list of alarms decodes one event for each action that it shows.

**Test.** `test_one_shelving_of_both_sides_tells_each_alarm_its_own_end`.
