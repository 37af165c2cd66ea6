# How long a station waits for hosts that may be down

A station could not tell a host that was down from one that was slow, so it waited as long as the slowest might need. That showed in two places.

## After the stations restart

They waited 3 s for every 250 hosts, which is 12 s for 1,000 and two minutes for 10,000, before they judged anything. A fleet always has a dead host.
In [the run with 1,000 meshes](thousand-meshes.md), that left a round no time for its second query.

| option | result |
|---|---|
| Save which hosts were down | Not built. It misses those that went down with the stations, as in a shared loss of power |
| Read them off the last saved round | Not built. A deputy serves a dead gateway's mesh, so the round does not show it |
| End the wait once no host has arrived for a second, but no sooner than after 3 s | Chosen. With 990 of 1,000 alive, the first query leaves after 5 s instead of 12 |

A crowd connects at about 250 hosts a second, so a chance lull of a second is most unlikely. It would cost little: a restarted station
expects every gateway until the round ends, so only the queries go ahead without the absent ones, and the verdict still waits for them.

## After all hosts were down

The wait had been [raised from 3 s to 30](bugs/restart-rebooted-every-sensor.md), because a host that missed the start had to reboot its mesh.

| option | result |
|---|---|
| Go back to 3 s | Rejected. A host takes 5 to 25 s to read its files and commission its nodes, so a slower machine would miss the first records of each download |
| Connect after loading the site | Rejected. Reading a new download can be the longest part |
| A host keeps a silent connection from its first moment | Chosen. The stations wait up to 30 s for a connected host, and 3 s for any other |
| A host that misses the start by up to five rounds catches up by simulating, as after a pause | Chosen too. The limit was one round |

The cost is a second handshake for each start. And a host whose process is started more than 3 s after all the others are ready loses the rounds that pass meanwhile.
Round 0 still waits 30 s for anybody, as hosts are then often started by hand.
