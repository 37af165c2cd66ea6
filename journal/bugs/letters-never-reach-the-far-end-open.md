# Revisions lose the far end of a deep mesh for good (open)

**Found by** a model testing the mesh.

**How it shows.** A strip of 300 sensors is about 75 hops deep. One revision retires five, and the next halves the resolution. The last 41 stay `unreached`. Four layouts of 40 hops were whole.

**Cause.** The gateway sends all 41 letters as one parcel, which takes 26 slots a hop. The post ends about 20 hops short. Nothing is kept, and no smaller parcel is tried, so every round fails alike.

**Test.** `test_two_revisions_lose_no_sensor_at_the_far_end_of_a_deep_mesh` is expected to fail.

**Attempts that failed.** None was made. A gateway whose letters stay unanswered could send fewer at a time.
