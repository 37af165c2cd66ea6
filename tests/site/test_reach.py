import numpy as np
import pytest

from oddspan.cli import sites
from oddspan.errors import UserError
from oddspan.site.load import load_site
from oddspan.site.reach import reach_of


def reached(links):
    found = {"G0", "G1"}
    while more := {end for link in links if found & set(link) for end in link} - found:
        found |= more
    return found


@pytest.mark.parametrize("seed", range(30))
def test_one_path_means_that_one_lost_link_or_relay_cuts_the_sensor_off(site_with, seed):
    rng, names = np.random.default_rng(seed), [f"S{n}" for n in range(14)]
    links = {tuple(sorted(rng.choice([*names, "G0", "G1"], 2, replace=False))) for _ in range(12 + seed // 2)}
    site = site_with(
        sensors_csv="sensor,channel,x,y,z\n" + "".join(f"{name},strain,0,0,0\n" for name in names),
        gateways_csv="gateway,x,y,z\nG0,0,0,0\nG1,0,0,0\n",
        links_csv="a,b,loss\n" + "".join(f"{a},{b},0.1\n" for a, b in links),
    )
    cut = set().union(*(reached(links) - reached(links - {link}) for link in links))
    for relay in names:
        cut |= reached(links) - reached({link for link in links if relay not in link}) - {relay}
    assert reach_of(site).one_path.tolist() == [name in cut for name in names]


def test_check_describes_a_mesh_that_has_no_readings_yet(site_with, clean, capsys):
    toml = clean["site.toml"].replace("threshold", "high")  # A pair is refused a threshold.
    folder = site_with(site_toml=toml, links_csv=clean["links.csv"] + "Süd 2,G,0.1\nV4,G,1\n").folder
    (folder / "readings.csv").unlink()
    sites.check(folder)
    said = capsys.readouterr().out
    assert "no readings yet" in said
    assert "Note" not in said and said.count("Over 20% is usual in a shallow") == 1  # Of so few sensors.
    assert "hops to a gateway: at most 3, on average 1.8" in said and "only one path: 2 (007, V4)" in said
    with pytest.raises(UserError, match="has no readings"):
        load_site(folder)


def test_check_names_a_wired_sites_sources_and_no_radio_paths(tmp_path, capsys):
    (tmp_path / "sensors.csv").write_text("sensor,channel,x,y,z\nH1,strain,0,0,0\n")
    (tmp_path / "gateways.csv").write_text("gateway,x,y,z\nlogger,0,0,0\n")
    toml = '[channels.strain]\nresolution = 0.1\ndrift = "2%"\n'
    (tmp_path / "site.toml").write_text(toml)
    with pytest.raises(UserError, match="oddspan add-source"):
        load_site(tmp_path)
    (tmp_path / "site.toml").write_text(toml + '[sources.pier]\npaths = ["pier.dat*"]\nformat = "toa5"\n')
    sites.check(tmp_path, quick=True)
    said = capsys.readouterr().out
    assert "source pier: toa5 from pier.dat*" in said and "strain: 1 sensor, drift = 2%" in said
    assert "hops" not in said and "only one path" not in said


def test_the_first_spans_stand_for_a_long_generated_bridge(tmp_path, capsys):
    sites.new(tmp_path, spans=1000, sensors=200, generated=True)
    sites.check(tmp_path)
    assert "(of the first 2,000 sensors): at most 12" in capsys.readouterr().out
