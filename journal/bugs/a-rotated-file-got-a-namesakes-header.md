# A rotated file got the header of a namesake

**Found by** a model testing the feed.

**How it showed.** One source had `north/strain.csv` and `south/strain.csv`. North's was copied and truncated, and went on without a header. H2's overload then paged as H6's. The same happened to `strain-2.csv` beside `strain.csv`.

**Cause.** A new file joined the stream of any file with its name, in any folder, and a file without a header takes its stream's last.

**Fix.** A file joins only the stream of its own writer: the same name in the same folder, apart from dated folders. A numbered name needs proof by content. [The design](../whose-record-it-is.md) has the rule.

**Cost.** A first file without a header is now held if the only file with its name lies in another folder. Declaring `header` reads it.

**Test.** `tests/feed/test_like_names.py`.
