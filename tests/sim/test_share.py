from harness.sites import edit_site, random_site
from oddspan.sim.local import play
from oddspan.site.load import load_site


def test_a_mesh_that_is_cut_across_hosts_gets_a_schedule_when_a_revision_installs_it_afresh(tmp_path):
    gone = random_site(tmp_path, "strip", 300, gateways=2, rounds=8, degree=12).names[301]
    edit_site(
        tmp_path,
        tmp_path / "revisions/2",
        gateways=lambda rows: rows[:1],
        links=lambda rows: [row for row in rows if gone not in (row["a"], row["b"])],
    )
    whole, cut = (play(load_site(tmp_path), hosts=hosts).decisions for hosts in (1, 2))
    assert (whole[2].status, whole[-1].status) == ("refused", "complete")
    assert [each.covered for each in cut] == [each.covered for each in whole]
    assert cut == whole
