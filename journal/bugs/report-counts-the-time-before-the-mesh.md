# A report counted the time before the mesh against it

**Found by** a model using the product as an engineer.

**How it showed.** A report of two weeks from before the mesh's first round said that damage could have gone unseen for 14 days. It also said of a listed alarm that it was raised after the end.

**Cause.** A period without rounds of the mesh was taken for an outage. A test asserted that, against the manual.

**Fix and cost.** Such a report has only the fed side. A mesh that has never saved a round is still shown as down.

**Test.** `test_a_report_from_before_the_mesh_began_holds_nothing_against_it`.
