# A sensor that was retired under 0.4.0 stops a sound download (open)

**Found by.** A model testing next downloads. It has no test yet, and no run without the retirement was made.

**How it showed.** 0.4.0 played records 0 to 9, a sensor was retired, and it played on to 15. After the upgrade, a sound file of records 0 to 29
got a question. 699f8703 plays it, so the check against the rounds of 0.4.0 caused this. That check stays, as it ended a silent loss.

**Likely cause.** `untallied.unproved` compares old bookmarks with checksums of today's sensors.
