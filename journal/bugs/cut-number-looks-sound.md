# A line that is cut within its last number, and then ended, is read as a value

**Found by.** A model reviewing the journal.

**How it showed.** The lines `12:00,601.2,60` and `12:00,601.2,600.9` differ only by a cut. The first gives a reading of 60. A marker such
as 999 among true readings near it is read as one too.

**Cause.** The damaged file equals, in every byte, the sound file of a gauge that fell to 60, or that read 999.

**Fix.** No reader can tell them apart, and one that dropped such a cell would drop the first reading of a broken hanger. Only a fact from
outside the file helps: the channel's `range`, or `missing`. One such reading raises no outlier's alarm, as that takes `on_rounds`. It can
pass `low_low` or `high_high`.

**Cost.** None.

**Test.** None, as no behaviour would be right for both files.

**Attempts that failed.** Going by the column's usual decimals was tried earlier, and dropped sound readings: see [the readers'
design](../site-one-meaning.md#short-rows).
