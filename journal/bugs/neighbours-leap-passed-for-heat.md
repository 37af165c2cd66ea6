# A leap of a hanger's neighbours passed for heat

**Found by** a model testing bulk resets on a mesh.

**How it showed.** A hanger and its three nearest neighbours settled 2 d off. It was called `back`, and `reset --all` ended the only alarm.

**Cause.** A mesh's neighbours had just been made its witnesses, and their whole shift was taken off the move.

**Fix and cost.** Only the part of their shift that came without leaps is taken off. In 96 fresh stories on a mesh, 40 of 1,161 sound sensors of floods are then left `not back`, where none was. That was accepted, as ending damage is worse. Neighbours that creep together can still pass for heat.

**Test.** `test_a_sensor_that_settles_off_with_its_neighbours_on_a_mesh_is_not_back`.
