"""A declared source is read as its declaration says, and what that does not cover is held."""

import json

import pytest

from harness.feeds import append, readings, wired_site
from harness.made_servers import chirpstack, csijson, things_stack
from oddspan.feed import listing
from oddspan.site.load import load_site

TIME, UNIX = "2027-03-25T08:00:00Z", 1805961600
TOPIC = '[sources.pier]\ntopic = "mqtt://broker/pier/#"\n'
LORA = 'value_column = "strain"\ntemperature_column = "temperature"\n'
ITEMS = 'format = "json"\nrecords = "items"\nsensor_column = "id"\nvalue_column = "v"\n'
WARM = {"strain": 701, "temperature": 20}


def judged(bench, seconds=20):
    return [x for each in bench.run(seconds) for x in readings(each)]


def heard(begin, more, *messages, topic="pier/up", **options):
    bench, _ = begin("mqtt://broker/pier/#", more=TOPIC + more, connects=False, **options)
    bench.hear(*((topic, x if isinstance(x, str) else json.dumps(x)) for x in messages))
    return bench


@pytest.mark.parametrize(
    ("more", "message"),
    [
        (f'format = "chirpstack"\n{LORA}', chirpstack("H1", "2027-03-25T08:00:00.731902417+00:00", WARM)),
        (f'format = "things-stack"\n{LORA}', things_stack("H1", TIME, WARM)),
        (
            'format = "chirpstack"\nsensors = {"node.a" = "H1"}\nthermometers = {"node.t" = "H1"}',
            chirpstack("node", TIME, {"a": 701, "t": 20}),
        ),
        (
            f'format = "chirpstack"\n{LORA}sensor_column = "device_eui"\n'
            'sensors = {00aa00bb00cc0001 = "H1"}',
            chirpstack("node", TIME, WARM),
        ),
        (
            'format = "senml"\nsensors = {"p:1" = "H1"}\nthermometers = {"p:t" = "H1"}',
            [
                {"bn": "p:", "bt": UNIX + 9, "n": "t", "t": -9, "u": "Cel", "v": 20},
                {"bv": 700, "n": "1", "t": -9, "v": 1},
            ],
        ),
        (
            'format = "json"\nsensor_column = "_topic[-1]"\nvalue_column = "a.mv || a.ue"\n'
            'time_column = "meta.at"\ntemperature_column = "a.t[0]"\nsensors = {up = "H1"}',
            {"meta": {"at": 1000 * UNIX}, "a": {"ue": 701, "t": [20]}},
        ),
    ],
    ids=range(6),
)
def test_a_nested_message_gives_its_reading_and_its_temperature(begin, more, message):
    bench = heard(begin, more, message, columns={"per_kelvin": 5})
    assert judged(bench) == [601] and "kept" not in bench.warning


def test_csijson_goes_by_each_message_s_own_head(begin):
    stamp = TIME[:-1]
    messages = (
        csijson("Pier", stamp, {"H1": 601, "H2": -7999}),
        csijson("Pier", stamp, {"H4": 604, "H3": 603}),
    )
    bare = json.dumps(csijson("Pier", stamp, {"H5": 1})).replace("[1]", "[NAN]")
    bench = heard(
        begin, 'format = "csijson"\ntime_zone = "UTC"', *messages, bare, {"clientId": "a", "state": "on"}
    )
    (verdict,) = bench.run(15)
    assert (readings(verdict), verdict.no_reading) == (
        [601, 603, 604],
        [(1, 2), (4, 5)],
    ) and not bench.warning


@pytest.mark.parametrize(
    ("form", "message", "cause"),
    [
        ("chirpstack", chirpstack("H1", TIME, None), ""),
        ("chirpstack", chirpstack("H1", TIME, None, fPort=0), ""),
        ("chirpstack", chirpstack("H1", TIME, None, fPort=2), "is not decoded"),
        ("chirpstack", chirpstack("H1", TIME, {"strain": 1, "fault": 1}), "'fault' is neither mapped nor"),
        ("chirpstack", chirpstack("H1", TIME, {"tilt": 1}), "it has no 'strain'"),
        ("chirpstack", {"time": TIME, "strain": 1}, "not in its source's format"),
        ("things-stack", things_stack("H1", TIME, None), ""),
        ("things-stack", things_stack("H1", TIME, WARM, simulated=True), ""),
        ("senml", [{"n": "H1", "t": -30, "v": 1}], "counts from the present"),
        ("senml", [{"n": "H1", "t": UNIX, "v": 1, "scale_": 2}], "'scale_' must be understood"),
        ("senml", [{"n": "H1", "t": UNIX, "vb": True}], ""),
    ],
)
def test_a_message_without_a_sound_reading_gives_none(begin, form, message, cause):
    bench = heard(begin, f'format = "{form}"\n' + LORA * (form != "senml"), message)
    assert judged(bench) == [] and cause in bench.warning and bool(cause) == bool(bench.warning)


@pytest.mark.parametrize(("cure", "wanted"), [("only = {q = true}", [601]), ('ignore = ["q"]', [601, 0])])
def test_an_unmapped_key_holds_its_record_until_a_revision_decides(begin, tmp_path, cure, wanted):
    items = [{"id": "H1", "v": 601, "q": True, "time": TIME}, {"id": "H2", "v": 0, "q": False, "time": TIME}]
    bench = heard(begin, ITEMS, {"items": items})
    assert judged(bench) == [] and 'set ignore = ["q"] in site.toml\'s [sources.pier]' in bench.warning
    bench.revise(wired_site(tmp_path / "revised", more=TOPIC + ITEMS + cure))
    assert judged(bench) == wanted and not bench.warning


def test_only_the_held_records_of_a_message_are_read_again(begin, tmp_path):
    items = [{"id": name, "v": 600, "time": "2027-03-25 08:00:00"} for name in ("H1", "H9")]
    bench = heard(begin, f'{ITEMS}time_zone = "UTC"', {"items": items})
    assert judged(bench) == [600]
    bench.revise(wired_site(tmp_path / "revised", 9, more=f'{TOPIC}{ITEMS}time_zone = "+01:00"'))
    assert judged(bench) == [600]


@pytest.mark.parametrize("form", ["message", "long", "wide"])
@pytest.mark.parametrize(("key", "good", "bad"), [("quality", "Good", "bad"), ("type", "strain", "tilt")])
def test_an_undeclared_record_that_is_marked_as_something_else_is_held(begin, path, form, key, good, bad):
    bench, _ = begin(path.parent)
    for name, value, word in ("H1", 0, bad), ("H2", 602, good):
        cells = {"time": TIME, key: word} | (
            {name: value} if form == "wide" else {"sensor": name, "value": value}
        )
        if form == "message":
            bench.hear(("pier", json.dumps(cells)))
        else:
            append(
                path.with_name(f"{name}.csv"),
                "".join(",".join(map(str, x)) + "\n" for x in (cells, cells.values())),
            )
    assert judged(bench) == [602] and f"'{key}' is '{bad}'" in bench.warning


def test_a_declaration_mends_what_its_topic_held_without_one(begin, tmp_path):
    bench, _ = begin("mqtt://broker/#", connects=False)
    bench.hear(("pier/up", json.dumps(chirpstack("H1", TIME, {"strain": 601}))))
    assert judged(bench) == [] and "kept" in bench.warning
    bench.revise(wired_site(tmp_path / "revised", more=f'{TOPIC}format = "chirpstack"\n{LORA}'))
    assert judged(bench) == [601] and "kept" not in bench.warning


def test_the_source_that_fits_a_topic_most_closely_has_it(begin):
    narrow = '[sources.deck]\ntopic = "mqtt://broker/pier/+/up"\nformat = "json"\nsensors = {a = "H1"}'
    bench = heard(begin, f'format = "senml"\n{narrow}', {"time": TIME, "a": 601}, topic="pier/deck/up")
    assert judged(bench) == [601]


def declared(path, more=""):
    return f'[sources.pier]\npaths = "{path}"\n{more}'


@pytest.mark.parametrize(
    ("text", "more"),
    [
        (f"{TIME};601,125\n", 'header = ["time", "H1"]\nseparator = ";"\ndecimal_mark = ","'),
        (
            "Pier 3, 2027-03-01 09:00\nTag,Zeit,K1\n25.03.2027,09:00:00,601\n",
            'time_column = ["Tag", "Zeit"]\ntime_zone = "+01:00"\nsensors = {K1 = "H1"}',
        ),
        (f"a,b,c\n{TIME},7,601\n", 'headings = {1 = "time", 2 = "", 3 = "H1"}'),
        (f"time,H1,Batt_V,Batt_Min\n{TIME},601,12,11\n", 'ignore = ["Batt*"]'),
        (f'{{"time": "{TIME}", "H1": 601}}\n', 'format = "json"'),
    ],
    ids=range(5),
)
def test_a_declared_file_takes_nothing_from_the_settings_for_other_loggers(begin, path, tmp_path, text, more):
    others = '[readings]\ndecimal_mark = "."\nfirst_row = 9\ntime_zone = "-05:00"\nheadings = {2 = "H8"}\n'
    bench, logger = begin(tmp_path / "other.csv", more=others + declared(path, more))
    append(path, text)
    (verdict,) = bench.run(15)
    assert (verdict.time_ms, readings(verdict), verdict.unreached) == (1000 * logger.start_s, [601], [(1, 8)])
    assert "kept" not in bench.warning


@pytest.mark.parametrize(
    ("cells", "cause"),
    [("2027-03-25 08:00:00;601", "names no zone"), (f"{TIME};601,125", "may mark thousands")],
)
def test_a_declared_source_learns_nothing_from_its_other_lines(begin, path, cells, cause):
    bench, logger = begin(more=declared(path, 'separator = ";"'))
    append(path, "time;H1\n" + "".join(f"{logger.stamp(n)};500,25\n" for n in range(-4, 0)) + f"{cells}\n")
    assert set(judged(bench)) == {500} and cause in bench.warning


@pytest.mark.parametrize(("spare", "wanted"), [("", []), ('spare = ["H*"]', [601])])
def test_a_further_column_holds_its_line_unless_it_is_spare(begin, path, tmp_path, spare, wanted):
    bench, _ = begin(more=declared(path, spare))
    append(path, f"time,H1,H9\n{TIME},601,609\n")
    assert judged(bench) == wanted and "'H9'" in bench.warning
    bench.save()
    bench.revise(wired_site(tmp_path / "revised", 9, more=declared(path, spare)))
    assert judged(bench) == [601, 609] and "kept" not in bench.warning


def test_a_number_that_may_be_a_marker_is_held_until_it_is_declared_a_reading(begin, path, tmp_path):
    bench, _ = begin(more=declared(path))
    append(path, f"time,H1,H2\n{TIME},601,9999\n")
    assert judged(bench) == [601] and "not_missing = [9999]" in bench.warning
    bench.save()
    bench.revise(wired_site(tmp_path / "revised", more=declared(path, "not_missing = [9999]")))
    assert judged(bench) == [601, 9999]


def test_a_similar_file_outside_the_globs_is_read_once_the_printed_glob_is_added(
    begin, path, tmp_path, monkeypatch
):
    monkeypatch.setattr(listing, "OUTSIDE_S", 0)
    bench, logger = begin(tmp_path / "site" / "none.csv", at=1, more=declared(path))
    append(path.with_name("pier.csv.1"), logger.header + logger.lines([0]))
    append(path.with_name("deck.csv"), logger.header + logger.lines([-1]))
    append(path, logger.header + logger.lines([1]))
    assert judged(bench) == logger.values(1) and "deck" not in bench.warning
    assert f'add "{path}.[0-9]*" to its source\'s paths' in bench.warning
    bench.revise(
        wired_site(tmp_path / "revised", more=f'[sources.pier]\npaths = ["{path}", "{path}.[0-9]*"]')
    )
    assert judged(bench) == logger.values(0) and "is not read" not in bench.warning


def test_a_feed_gathers_by_its_last_revision_while_no_station_is_up(begin, path, tmp_path):
    bench, logger = begin(more=declared(path))
    bench.revise(wired_site(tmp_path / "revised", more=declared(deck := path.with_name("deck.csv"))))
    bench.run()
    bench.restart()
    append(deck, logger.header + logger.lines([0]))
    bench.feed.gather(bench.now_s, at_once=True)
    deck.unlink()
    assert judged(bench) == logger.values(0)


@pytest.mark.parametrize(
    "place", ['paths = "{0}/keys/*"', 'paths = "{0}/logger/*/../../keys/*"', "topic = 'mqtt://me@far/a'"]
)
def test_a_revision_leads_the_feed_nowhere_that_its_own_machine_has_not_named(begin, tmp_path, place):
    bench, logger = begin()
    (tmp_path / "keys").mkdir()
    append(tmp_path / "keys" / "a.csv", logger.header + logger.lines([0]))
    bench.revise(wired_site(tmp_path / "revised", more=f"[sources.far]\n{place.format(tmp_path)}"))
    assert judged(bench) == [] and "[sources.far] is not followed" in bench.warning
    assert not bench.spool.state.sessions


def test_a_pin_outlasts_a_restart_and_a_further_sensor(begin, path, tmp_path):
    more = '[readings]\nheadings = {2 = "H2", 3 = "H1"}'
    bench, logger = begin(path.parent, at=1, more=more)
    append(path, logger.header + logger.lines([0]))
    bench.run()
    bench.revise(wired_site(tmp_path / "revised", 9, more=more))
    bench.restart()
    append(path.with_name("next.csv"), logger.header + logger.lines([1]))
    assert judged(bench)[:2] == logger.values(1)[1::-1] and "kept" not in bench.warning


def test_one_damaged_cell_pins_no_decimal_mark(begin, path):
    bench, logger = begin(at=1)
    append(path, f"time;H1\n{logger.stamp(0)};601,60\n{logger.stamp(1)};1,002\n")
    assert judged(bench) == [602] and "may mark thousands" in bench.warning


def test_a_column_that_was_pinned_as_a_flag_is_read_once_it_is_a_sensor_s(begin, path, tmp_path):
    bench, _ = begin()
    append(path, f"time,H1,State St\n{TIME},601,609\n")
    assert judged(bench) == [] and "'State St' is '609'" in bench.warning
    table = wired_site(tmp_path / "revised", 9).folder / "sensors.csv"
    table.write_text(table.read_text().replace("H9", "State St"))
    bench.revise(load_site(table.parent, live=True))
    assert judged(bench) == [601, 609]


def test_a_wildcard_in_ignore_hides_no_damaged_line_and_no_new_header(begin, path):
    bench, logger = begin(at=1, more=declared(path, 'ignore = ["*", "n"]'))
    append(path, f"n,time,H1,H2\n1,{TIME},601,602\n2,noon,1,2\nn,time,H2,H1\n3,{logger.stamp(1)},604,603\n")
    assert judged(bench) == [601, 602, 603, 604] and "'noon' is not a date" in bench.warning


def test_a_date_without_its_time_of_day_is_not_read_as_midnight(begin, path):
    bench, _ = begin(more=declared(path, 'time_column = ["day", "hour"]\ntime_zone = "UTC"'))
    append(path, "day,hour,H1\n2027-03-25,,1\n2027-03-25,08:00:00,601\n")
    assert judged(bench) == [601] and "this record has no time" in bench.warning


@pytest.mark.parametrize("twice", ['"H1": 1, "H1": 2', '"H1": NaN, "H1" : 2'])
def test_a_message_that_has_a_key_twice_is_held(begin, twice):
    messages = f'{{"time": "{TIME}", {twice}}}', f'{{"time": "{TIME.replace(":", r"_u003a")}", "H2": 602}}'
    bench = heard(begin, 'format = "json"', *(each.replace("_", "\\") for each in messages))
    assert judged(bench) == [602] and "has a key twice" in bench.warning


def test_the_advice_for_a_preset_s_source_names_only_what_its_user_has_to_write(begin):
    bench = heard(begin, f'format = "chirpstack"\n{LORA}', chirpstack("X1", TIME, WARM))
    assert judged(bench) == [] and 'set ignore = ["X1"]' in bench.warning


def test_pins_are_shown_through_restarts_until_their_source_is_declared(begin, path, tmp_path):
    bench, logger = begin(at=3)
    append(path, "time;H1\n" + "".join(f"{logger.stamp(n)};601,5\n" for n in range(3)))
    for _ in range(2):
        bench.run()
        layout, mark = bench.feed.pins
        assert layout.startswith(f"{path} is read as") and '= ";"' in layout and '= ","' in mark
        bench.restart()
    bench.revise(wired_site(tmp_path / "revised", more=declared(path)))
    assert bench.run() == [] and bench.feed.pins == []


def test_a_wired_site_s_revision_tells_of_no_links(begin, tmp_path):
    bench, _ = begin()
    bench.revise(wired_site(tmp_path / "revised", 9))
    assert [*bench.history.revisions[-1].changes][1:] == ["1 sensor added: H9"]
