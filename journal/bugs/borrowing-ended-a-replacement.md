# A look at a survivor's meshes could end `replace-station`

**Found by** a model reading the operator's tools.

**How it showed.** The command said that a running station had stopped answering.

**Cause.** A station asks its peers for the meshes that it lacks. The command took that request for a bad message, and dropped the connection with the answer that it was waiting for.

**Fix.** It passes over such requests.

**Cost.** None.

**Test.** `test_a_survivor_that_borrows_a_mesh_does_not_end_the_replacement_s_copy`.

**Attempts that failed.** None.
