# A renamed channel counted an exceedance twice

**Found by** a model using the product as an engineer.

**How it showed.** A revision that renamed a channel or respelt its unit split a lasting overload.

**Cause.** Overruns were kept by the channel's name and the unit's spelling.

**Fix and cost.** An overrun belongs to its sensor, its limit and the unit that the label means. An exceedance keeps the channel's name of its beginning, and is found under either. A label that the product cannot tell to be the same unit still parts it, as the values might not compare.

**Test.** `test_a_revision_that_changes_no_reading_parts_no_overrun`.
