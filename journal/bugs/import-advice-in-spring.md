# The import's note on local times led to a refusal

**Found by** a model testing the readers.

**How it showed.** A logger on local time was imported across the spring change without its zone. Setting `time_zone`, as the note said, got the file refused
for an empty row in the skipped hour. The advice there, an offset, would have misdated every later record.

**Cause.** The import gave the note that suits a readings file, but its rounds are laid out by then.

**Fix and cost.** The note says to import again with the zone, and so does the refusal. Leaving out the empty rows was rejected: `round` would go on counting
the skipped hour, and a short file could then pass as one of another interval.

**Test.** `test_an_import_of_local_times_without_their_zone_is_told_to_be_repeated`.
