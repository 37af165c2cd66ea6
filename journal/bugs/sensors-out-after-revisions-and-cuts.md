# Not reproduced: half of the sensors stayed out after revisions and cuts

**Found by** a model testing the stations of 0.4.0. Once, over half of the sensors were unreached for 40 rounds.

**What was tried.** Three real stations and two hosts played 60 sensors for about 540 rounds, in four runs. Links were cut at random, while revisions changed zeros, resolutions, channels and the roster.
Over half of the sensors were never out for more than 8 rounds in a row. In one run, 6 to 14 were out for 25 rounds, and then came back. That was not traced.

Nothing was changed for it, and it has no test. The runs are too few to show that it cannot occur.
