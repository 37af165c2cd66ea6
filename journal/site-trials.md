# Which meshes `check` tries

It tried the gateway with the most sensors for each of its neighbours. That predicted 18.8 years for a site on which
another mesh, with 460 sensors behind one relay, lasted 4.1: a neck need not be at the gateway.

| option | |
|---|---|
| every mesh | right, but about 20 s for each 6,000 sensors, and a site may have 10,000 gateways |
| the one with the most loaded relay | one trial, but dear sampling or depth can make another the worst |
| every mesh, the most loaded first, up to 600,000 readings | chosen; `check` says how many it tried |

The load is raw collection's, shared equally among the neighbours that are about as good a way home. A maximum flow would
give the best that any routing can do, but needs a search for each mesh, and only the order matters here.
