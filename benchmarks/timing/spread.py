"""When half of a phase's machines had finished, when 90% had, and when the last one had."""

import numpy as np


def phase_rows(rounds):
    """Each round gives, by phase, each machine's finishing time in seconds. Figures are their medians."""
    rows = []
    for phase in dict.fromkeys(name for each in rounds for name in each):
        if times := [each[phase] for each in rounds if len(each.get(phase, ()))]:
            spreads = np.array([np.quantile(each, [0.5, 0.9, 1]) for each in times])
            half, most, last = np.median(spreads, axis=0)
            rows.append(
                {
                    "phase": phase,
                    "rounds": len(times),
                    "of": f"{np.median([len(each) for each in times]):,.0f}",
                    "50%": f"{half:.2f}",
                    "90%": f"{most:.2f}",
                    "last": f"{last:.2f}",
                    "last in the worst round": f"{spreads[:, 2].max():.2f}",
                }
            )
    return rows
