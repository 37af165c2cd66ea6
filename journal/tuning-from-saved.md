# Tuning a mesh from what its cluster has saved

`tune` needs every reading, and a mesh delivers about 1% of them. The archive has every sensor, but only as medians of four hours.

| option | verdict |
|---|---|
| Play the medians as a readings file | A median has no lorries and no noise. In a compensated channel those are all that moves a sound sensor, so the threshold would be too low |
| Fill each round with its block's medians, and put in the values that it saved | In a raw channel, heat moves the crowd by tens of microstrain within a block, so the distances would be wrong |
| **Medians for who stands apart, and the rounds' lists for how far the others go** | Chosen |

These were weighed by reasoning, and only the last was built. A sensor that a round does not list lay no further out than the last of its `top`. So the lists bound every sound sensor's distance from above,
and the alarm's own timer turns that into the highest threshold that could have raised a false alarm. If the `top` holds only odd sensors, or the folder has other baselines than were in force, there is no such bound.
`tune` then lowers no threshold, and says which `top` to set.

`tests/tuning/test_from_saved.py` plays the suggested threshold over the readings that the cluster never saved, and finds the damaged hanger alone. Limits need the peaks of all sensors, so none are suggested.

`calibrate` needs only the medians. On 60 simulated hangers and 17 blocks, its slopes were within 0.15 a kelvin and its levels within 0.53 microstrain. Sensors' own learning now does nothing that the archive cannot,
but it is released, so it stays.
