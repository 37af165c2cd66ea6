# The planned mesh was chosen where grown trees do better

## Found by

A model testing the choice of mesh.

## How it showed

With two gateways and 840 sensors, nobody took over from a dead gateway, where 0.2.0 was whole again in 36 rounds. With
400 neighbours each, a sixth of the sensors were lost from the first measured schedule on.

## Cause

The choice went by depth and size alone. Why the planned mesh fails on so dense a site was not traced; one of 170
neighbours was whole.

## Fix and cost

Such sites keep grown trees. Larger sites with several gateways still get the planned mesh, as grown trees lose readings
there in every round.

## Test

`test_small_meshes_that_take_over_from_each_other_and_very_dense_ones_keep_grown_trees`.

## Attempts that failed

None.
