"""What `oddspan advise` proposes, taken as a user would take it."""

import re
import shlex
import shutil
from xml.etree import ElementTree

import numpy as np
import pytest

from harness.sites import random_mesh, random_readings, random_site, write_site
from harness.two_sides import HANGERS, add_fed_channel
from oddspan.advice import remedies, trial
from oddspan.advice.gaps import bridge
from oddspan.advice.lives import ERROR
from oddspan.advice.remedies import Adviser
from oddspan.advice.trial import trials_of
from oddspan.cli.layouts import advise
from oddspan.errors import UserError
from oddspan.protocol.life import life_words, years_of
from oddspan.sim.local import play
from oddspan.site.load import load_site


def taken(said, folder):
    """For each proposal: its kind, the life in its heading, and the site once its `cp` has been run."""
    for heading, command in re.findall(r"^(\S.*)\n(?:  .*\n)*?  To take it: (.*)$", said, re.MULTILINE):
        *tables, site = shlex.split(command)[1:]
        kind = tables[0].split("/")[-2]
        copy = shutil.copytree(site, folder / kind)
        for table in tables:
            shutil.copy(table, copy)
        yield kind, re.split(r": | to ", heading)[-1], load_site(copy)


def drawn_site(folder, seed):
    """Any shape, with a survey or a range, with or without a gap, in tables of either dialect."""
    rng = np.random.default_rng(seed)
    sensors, gateways = int(rng.integers(20, 50)), 1 + seed % 3 // 2
    places, links = random_mesh(["chain", "strip", "disc"][seed % 3], sensors, gateways, seed, degree=6)
    far = np.argsort(-places[:sensors, 0])[: rng.integers(1, 8) * (seed % 4 > 0)]
    places[far, 0] += rng.choice([90, 2000])
    links = [(a, b, rng.choice([0.02, 0.1, 0.25])) for a, b in links if (a in far) == (b in far)]
    readings = random_readings(sensors, 3, seed)
    write_site(folder, readings, links, gateways=gateways, positions=places, capacity_mah=500)
    if seed % 2:
        (folder / "links.csv").unlink()
        with (folder / "site.toml").open("a") as file:
            file.write("[radio]\nrange_m = 40\nloss = 0.1\n")
    for name in ("sensors.csv", "gateways.csv", "links.csv")[: 3 - seed % 2] if rng.random() < 0.5 else ():
        header, *rows = (folder / name).read_text().replace(",", ";").replace(".", ",").splitlines()
        (folder / name).write_text(
            "\n".join([f"{header};remark", *(f"{row};kept, as it was" for row in rows)])
        )
    if seed == 2:
        (folder / "sensors.csv").rename(folder / "Sensors.CSV")
    return load_site(folder)


@pytest.mark.parametrize("seed", range(6))
def test_each_proposals_tables_load_as_the_layout_that_it_describes(tmp_path, capsys, monkeypatch, seed):
    monkeypatch.setattr(trial, "_READINGS", 1)
    monkeypatch.setattr(remedies, "MOST_RADIOS", 4)
    site = drawn_site(tmp_path / "my site", seed)
    before = {path: path.read_bytes() for path in site.folder.iterdir()}
    advise(site.folder, out=tmp_path / "advice")
    proposals = list(taken(capsys.readouterr().out, tmp_path))
    assert before == {path: path.read_bytes() for path in site.folder.iterdir()}
    assert proposals and ("gaps" in [kind for kind, *_ in proposals]) == (site.home < 0).any()
    for kind, life, mended in proposals:
        assert mended.check() is not None and (mended.home >= 0).all()
        assert mended.names[: site.sensors] == site.names[: site.sensors]
        tried = bridge(site)[0] if kind in ("power", "relays") else mended
        lives = Adviser(tried, trials_of(tried), print).judged(mended).lives
        assert life_words(lives.charges_uc().max(), site) == life
        for path, content in before.items():
            assert (mended.folder / path.name).read_bytes().count(b"kept, as") == content.count(b"kept, as")
            old, new = (
                each.split(b"\n")[0].strip() for each in (content, (mended.folder / path.name).read_bytes())
            )
            assert new.replace(b";", b",").startswith(old.replace(b";", b","))
    picture = ElementTree.parse(tmp_path / "advice/layout.svg").getroot()
    assert len(picture.findall("{http://www.w3.org/2000/svg}g")) == 1 + len(proposals)


def test_a_gateway_or_power_lengthens_the_metered_life_as_advised(tmp_path, capsys):
    """S0 alone joins the gateway to thirty sensors."""
    links = [(0, node, 0.05) for node in range(1, 32)]
    site = write_site(tmp_path / "site", random_readings(31, 150), links, capacity_mah=1000)

    def metered_years(site):
        meters = play(site, warmup=100).meters
        return years_of((meters.total_uc / site.batteries(meters.sensors)).max() / meters.rounds, site)

    advise(site.folder, out=tmp_path / "advice")
    said, before = capsys.readouterr().out, metered_years(site)
    assert "worst-off sensors: S0," in said
    lives = {kind: (float(life.split()[0]), mended) for kind, life, mended in taken(said, tmp_path)}
    assert lives.keys() >= {"gateways", "power"}
    for kind in "gateways", "power":
        predicted, mended = lives[kind]
        assert metered_years(mended) > max(3, predicted * (1 - ERROR)) > before


def test_a_gateway_beyond_a_gap_takes_the_place_of_its_relays(tmp_path, capsys):
    places = [(x, 0, 0) for x in (*range(0, 40, 10), *range(150, 230, 2), 0)]
    site = write_site(tmp_path / "site", random_readings(44, 3), [], positions=places, capacity_mah=600)
    (site.folder / "links.csv").unlink()
    with (site.folder / "site.toml").open("a") as file:
        file.write("[radio]\nrange_m = 50\nloss = 0.05\n")
    advise(site.folder, out=tmp_path / "advice")
    layouts = {kind: mended for kind, _, mended in taken(capsys.readouterr().out, tmp_path)}
    assert layouts["gaps"].relays and not layouts["gateways"].relays
    assert not layouts["gateways"].stranded.any()


def test_dear_sampling_is_left_to_larger_batteries(tmp_path, capsys):
    channels = {"tilt": {"k": 2, "threshold": 9, "sample_uc": 3000}}
    advise(random_site(tmp_path / "site", "star", 20, channels=channels).folder, out=tmp_path / "advice")
    said = capsys.readouterr().out
    assert said.count("no gain") == 3 and "None is yet" in said
    mah = int(re.search(r"capacity_mah = (\d+)", said)[1])
    (tried,) = trials_of(random_site(tmp_path / "more", "star", 20, channels=channels, capacity_mah=mah))
    assert 3.75 <= tried.lives.years < 3.9


def test_fed_sensors_need_no_path_and_lend_none(tmp_path, capsys):
    """They stand in the gap that parts S3 from the mesh."""
    places = np.array([[0, 0, 0], [-5, 0, 0], [-5, 5, 0], [30, 0, 0], [-9, 0, 0]], float)
    site = write_site(tmp_path / "site", random_readings(4, 20), [], positions=places)
    (site.folder / "links.csv").unlink()
    add_fed_channel(site.folder, "[radio]\nrange_m = 20\nloss = 0.05\n")
    advise(site.folder, years=0.1, out=tmp_path / "advice")
    said = capsys.readouterr().out
    assert re.findall(r"Gap of (.*?)\.", said) == ["30 m between S0 and S3"]
    for _, _, mended in taken(said, tmp_path):
        assert not mended.stranded.any() and not len(mended.links(mended.named(HANGERS)).a)


def test_advice_is_never_written_over_a_folder_in_use(tmp_path):
    site = random_site(tmp_path, "star", 5)
    with pytest.raises(UserError, match="exists already"):
        advise(site.folder, out=site.folder)
