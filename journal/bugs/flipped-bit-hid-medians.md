# A flipped bit in the archive's file hid medians

A model testing the operator's tools found it. Each tile had a checksum, but a tile that the damaged index no longer found counted as empty.

The bookmark, which has a checksum, now lists the tiles. Checking the whole file at each start would have read 1.1 GB after 20 years, and missed later damage.
A station makes the file of 0.5.0 again once. The cases `index` in tests/archive/test_store.py show it.
