"""Revisions for the mesh's tests, and the sensors that they touch."""

from harness.sites import edit_site, random_readings, write_site
from harness.soak.checks import check_round
from harness.soak.scenario import Scenario
from oddspan.sim.local import play


def renamed(rows):
    return [{column: "G1" if cell == "G0" else cell for column, cell in row.items()} for row in rows]


def twinned(rows):
    return rows + [row for row in renamed(rows) if row not in rows]


def moved(rows):
    kept = [row for row in rows if "G0" not in row.values()]
    return kept + [rows[0] | {"a": f"S{sensor}", "b": "G0"} for sensor in range(8)]


def grid(folder, places, rounds, *gateways):
    """Each hears those within 25 m."""
    write_site(
        folder,
        random_readings(len(places), rounds),
        [],
        gateways=len(gateways),
        positions=[*places, *gateways],
    )
    (folder / "links.csv").unlink()
    edit_site(folder, folder, toml={"[channels": "[radio]\nrange_m = 25\nloss = 0.02\n[channels"})


CALM = {"shape": "strip", "sensors": 90, "gateways": 1, "degree": 8, "loss": 0.02, "scale": 10}
CALM |= {"mesh_faults": 0, "wrong_survey": 0, "capacity_mah": None, "burst_slots": None, "round_seconds": 30}
CALM |= {"stormy_rounds": 6, "short_shifts": False, "revisions": 1}
AT_THE_STATIONS = "new_query", "sort_roster"
BY_LETTER = "new_zeros", "new_season", "new_resolution", "add_channel"


def revised(folder, kind, seed=1, events=lambda site, scenario: [], fixed=(), **options):
    """A site with one revision of this kind, played until 14 rounds after it. Every round is checked."""
    scenario = Scenario(seed, **CALM | {"revision_kinds": [kind], **dict(fixed)})
    site, first = scenario.write(folder), scenario.script.plans[1].round
    assert scenario.script.plans[1].kinds
    with scenario.as_if_large():
        result = play(site, rounds=first + 14, events=events(site, scenario), **options)
    for decision in result.decisions:
        check_round(scenario, decision)
        assert decision.revision == (decision.round >= first)
    return scenario, result, result.decisions[first:]


def touched(scenario):
    """The sensors whose readings mean something else, and the new ones."""

    def gauges(plan):
        resolution = {name: query["resolution"] for name, query in plan.channels.items()}
        return {
            (plan.numbers[s], plan.zero[s], plan.channel[s], resolution[plan.channel[s]]) for s in plan.roster
        }

    before, after = map(gauges, scenario.script.plans)
    return {sensor for sensor, *_ in after - before}
