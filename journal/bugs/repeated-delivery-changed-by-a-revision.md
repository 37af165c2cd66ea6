# A revision changed a delivery that was repeated

**Found by** a model reading the code.

**How it showed.** A delivery that was sent again after a revision had another body, and so another `Idempotency-Key`.
A receiver would handle it twice. That happened to any delivery once the site was renamed, and to one about works once
their sensors were moved. Old works in `/api/events` showed the new places too.

**Cause.** The delivery's `site`, and the `places` of an event about works, came from the latest revision.

**Fix.** The index keeps each event's revision, which is that of its round, and both come from there. Works that name a
sensor whose revision is not yet in force are shown under the first revision that has it.

**Cost.** One more number for each event in the index, which is rebuilt once.

**Test.** `test_a_revision_does_not_change_a_delivery_that_is_repeated`.
