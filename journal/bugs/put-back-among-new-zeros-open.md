# A damaged gauge that is put back has no alarm, if new zeros have brought the only crowd to it (open)

**Found by** a model testing the fix for [others' new zeros](home-followed-new-zeros.md).

**How it shows.** A gauge is 10 d low. A revision brings all others down to it, and its alarm stands. It is retired and put back with its old zero. No alarm rises.

**Cause.** A channel of one narrow crowd fetches no earlier value, so the gauge has no anchor. Once it is put back, the present crowd becomes its home.

**Test.** `test_nor_where_the_sensor_is_then_retired_and_put_back`, in `tests/alarms/test_proof.py`, is expected to fail.

**Attempts that failed.** None was made. The retired home could count the new zeros as an active one does, and stand with an unknown home beyond k.
