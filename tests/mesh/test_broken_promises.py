"""Small forms of the reference sites on which the mesh misses its share of raw, its life or its coverage."""

import numpy as np

from harness.known import known_issue, symptom
from harness.mesh.radio_cost import coverage, share_of_raw
from harness.scenes import event, played
from harness.sites import edit_site, random_site
from oddspan.settings.schema import Bridge
from oddspan.sim.local import play
from oddspan.site.bridge.write import write_tables
from oddspan.site.load import load_site


@known_issue("weak links that fade need escorts, detours and many tries")
def test_weak_links_that_fade_stay_under_a_fifth_of_raw(tmp_path):
    result = played(random_site(tmp_path, "strip", 400, rounds=60, degree=14, loss=0.07, burst_slots=500))
    with symptom():
        assert share_of_raw(result.radio[40:]) < 0.2


@known_issue("at a loss of 50%, a round has no time for all tries or for a further pass")
def test_a_storm_that_loses_half_of_the_frames_costs_under_one_reading_in_a_hundred(tmp_path):
    site = random_site(tmp_path, "strip", 1000, rounds=36, degree=14)
    decisions = played(site, event(site, 24, 0, "link_loss", value=0.5)).decisions
    with symptom():
        assert coverage(site, decisions[24:]) >= 0.99


@known_issue("only a whole new schedule tells the aggregators their members' new versions")
def test_many_small_revisions_leave_the_radios_charge_as_it_was(tmp_path):
    def mean_uc(folder, revisions):
        write_tables(folder, Bridge(spans=1, sensors_per_span=600, rounds=80, seed=0))
        for number in range(1, revisions + 1):

            def zeroed(rows, number=number):
                return [row | {"zero": 0.1 * (at % revisions < number)} for at, row in enumerate(rows)]

            edit_site(folder, folder / f"revisions/{number}", sensors=zeroed)
        meters = play(load_site(folder), warmup=35).meters
        return np.mean(meters.radio_uc / meters.rounds)

    revised_uc, calm_uc = mean_uc(tmp_path / "revised", 24), mean_uc(tmp_path / "calm", 0)
    with symptom():
        assert revised_uc < 1.02 * calm_uc
