# Open: a blow can still hide an outlier's growth

**Found by** a model testing [the fix for a spike at a rise](spike-at-a-rise-hid-growth.md).

**How it shows.** A blow raises an outlier's alarm, and in two cases its later growth pages nobody. No attempt was made.

| case | cause | left to try |
|---|---|---|
| The blow rings down over several rounds | The new mark is taken while it still rings | Follow the distance while it keeps falling |
| The value later moves towards other members | A move must still match the spike's size | Lower the size too |

**Test.** `test_growth_after_a_blow_pages_however_either_goes` is expected to fail.
