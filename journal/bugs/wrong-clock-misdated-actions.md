# A station's wrong clock misdated actions

**Found by.** A model reading the project's records.

**How it showed.** At a station whose clock was an hour fast, an action was dated an hour ahead. A shelf then lasted an
hour longer, and works began an hour late.

**Cause.** Rounds were dated by a vote, but actions by the one clock.

**Fix.** The same vote tells a station how wrong its clock is, once that has shown in successive rounds. It needs three
clocks, so a station that has seen no round since its start goes by its own.

**Test.** `test_one_wrong_clock_dates_neither_rounds_nor_actions` in `tests/examples/test_wired.py`.
