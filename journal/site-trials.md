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

## Which rounds it plays

On the planned firmware the first 24 rounds hold a census, and the installer's schedule with all its sweeps. The trial took 18 CPU-s, and said that
`steady` would not last three years. A day gives it 10.7.

| option | `steady`, years: never relieved, and with turns | CPU-s, with the start of the program |
|---|---|---|
| Rounds 0 to 23 | 1.6, 2.8 | 18.6 |
| A schedule that trusts the survey, and seven rounds after the census | 4.0, 13.0 | 7.3 |
| **The same, with a quarter added to the radio's charge** | 3.2, 13.0 | 7 to 8 |

The machine was overloaded. Planning the schedule takes about 3 s of that, and the rounds 2.5. A formula over the schedule's loads would save the rounds,
but could not see a lost verdict, and was not built.

Without the margin `traffic` got 3.3 years, where three days gave 2.8 to 3.6. With it, it gets 2.85 on the seed whose day gave 3.1.
The margin was chosen on that site, so it is no independent test. Even without it, `hot` got 2.2 against 2.8, `field` 4.0 against 4.4, `drift` 1.0 against 7.4,
and `steel-fades` 1.6 against 2.3.

Seven rounds catch the first plans, whose margins are wide. They condemned 40 channels at 2.9 years, and 24 rounds gave 5.2. So a warning is played again, for longer.

With fades, a trusting schedule did not bear a cold start, with or without detours: 52 to 57% of raw, and 2 to 5% of the readings lost. That was not traced.
The installer's schedule gave 35% of raw where a day gave 20%. So such a site [plays its whole start](bugs/check-overstated-fades.md) as the warm-up.

The rule of this section has since given way to [a rehearsal of the whole day](predicting-and-advising.md).
