"""Each record is read by its own source's declaration, or passed over by a setting that names it."""

import json

import pytest

from harness.feeds import MOSQUITTO, Mosquitto, append, readings, wired_site
from harness.made_servers import chirpstack, things_stack
from harness.processes import until
from oddspan.log.values import values_of

TIME = "2027-03-25T08:00:00Z"
METRICS = 'format = "json"\nsensor_column = "sensor"\nvalue_column = "value"\n'


def judged(bench):
    return [x for each in bench.run(20) for x in readings(each)]


def heard(begin, more, *messages):
    bench, _ = begin("mqtt://broker/#", more=more, connects=False)
    bench.hear(*(("pier/up", json.dumps(each)) for each in messages))
    return bench


def source(name, topic, more=METRICS):
    return f'[sources.{name}]\ntopic = "mqtt://broker/{topic}"\n{more}\n'


def metric(kind, sensor, value):
    return {"time": TIME, "name": kind, "sensor": sensor, "value": value}


@pytest.mark.skipif(not MOSQUITTO, reason="needs mosquitto")
@pytest.mark.parametrize("client_id", ['client_id = "pier"', ""])
@pytest.mark.parametrize("wider", ["", source("rest", "#", 'format = "senml"')], ids=["alone", "beside #"])
def test_the_queue_of_a_source_s_former_topic_is_read_by_that_source(
    begin, processes, tmp_path, client_id, wider
):
    broker = Mosquitto(processes, tmp_path, saves=False)

    def site(topic):
        own = source("pier", topic, f'format = "json"\nsensors = {{H1 = "H2"}}\n{client_id}')
        return (own + wider).replace("broker", f"127.0.0.1:{broker.port}")

    bench, _ = begin(more=site("pier/old"))
    until(lambda: bench.run() or all(each.begun for each in bench.spool.state.sessions))
    bench.close()
    broker.publish([("pier/old", json.dumps({"time": TIME, "H1": 900}))])
    bench.revise(wired_site(tmp_path / "revised", more=site("pier/new")))
    bench.restart()
    (verdict,) = until(lambda: [each for each in bench.run(1) if each.covered])
    assert [*values_of(verdict)] == [1]


@pytest.mark.parametrize("topic", ["$share/monitors/pier/#", "$queue/pier/+"])
def test_a_shared_subscription_s_messages_are_read_by_its_declaration(begin, topic):
    bench = heard(
        begin, source("pier", topic, 'format = "json"\nsensors = {a = "H1"}'), {"time": TIME, "a": 601}
    )
    assert judged(bench) == [601]


def test_a_held_record_stays_its_source_s_when_that_moves_from_under_a_wider_one(begin, tmp_path):
    def site(topic):
        return source("pier", topic, METRICS + 'sensors = {H1 = "H9"}') + source("rest", "#")

    bench = heard(begin, site("pier/up"), {"time": TIME, "sensor": "H1", "value": 609})
    assert judged(bench) == []
    bench.revise(wired_site(tmp_path / "revised", 9, more=site("deck/up")))
    assert [[*values_of(each)] for each in bench.run(20)] == [[bench.history.site.number("H9")]]


@pytest.mark.parametrize("place", ["topic", "file"])
def test_what_a_removed_source_had_held_is_never_read_by_guess(begin, path, tmp_path, place):
    own = f'[sources.pier]\npaths = "{path}"\n' if place == "file" else source("pier", "pier/up", "")
    bench, _ = begin(path, "mqtt://broker/#", more=own + 'sensors = {H1 = "H9"}', connects=False)
    text = f"time,H1\n{TIME},609\n"
    append(path, text) if place == "file" else bench.hear(("pier/up", text))
    assert judged(bench) == []
    bench.revise(wired_site(tmp_path / "removed"))
    assert judged(bench) == [] and "[sources.pier], which the site no longer has" in bench.warning
    renamed = own.replace("sources.pier", "sources.deck") + 'sensors = {H1 = "H2"}'
    bench.revise(wired_site(tmp_path / "renamed", more=renamed))
    assert [[*values_of(each)] for each in bench.run(20)] == [[1]] and "kept" not in bench.warning


@pytest.mark.parametrize("other", ["pier/up", "pier/#"])
def test_two_sources_of_one_topic_each_get_their_records(begin, other):
    more = source("a", "pier/up", METRICS + 'only = {name = "strain"}')
    more += source("b", other, METRICS + 'only = {name = "tilt"}')
    bench = heard(begin, more, metric("strain", "H1", 601), metric("tilt", "H2", 602))
    assert judged(bench) == [601, 602] and "kept" not in bench.warning


def test_two_sources_of_one_file_each_get_their_records(begin, path):
    own = f'paths = "{path}"\nsensor_column = "sensor"\nvalue_column = "value"\n'
    bench, _ = begin(more="".join(f'[sources.{x}]\n{own}only = {{name = "{x}"}}\n' for x in "ab"))
    append(path, f"time,name,sensor,value\n{TIME},a,H1,601\n{TIME},b,H2,602\n")
    assert judged(bench) == [601, 602] and not bench.warning


@pytest.mark.parametrize("other", ["pier/up", "pier/#"])
def test_what_one_source_has_held_goes_to_the_other_once_only_tells_them_apart(begin, tmp_path, other):
    tilts = source("b", other, METRICS + 'only = {name = "tilt"}') * (other == "pier/#")
    bench = heard(begin, source("a", "pier/up") + tilts, metric("tilt", "H2", 602))
    assert judged(bench) == []
    more = source("a", "pier/up", METRICS + 'only = {name = "strain"}')
    more += source("b", other, METRICS + 'only = {name = "tilt"}')
    bench.revise(wired_site(tmp_path / "revised", more=more))
    assert judged(bench) == [602] and "kept" not in bench.warning


def test_a_record_that_two_sources_hold_does_not_multiply(begin):
    bench = heard(begin, source("a", "pier/up") + source("b", "pier/up"), metric("tilt", "H2", 602))
    for _ in range(3):
        bench.run()
        assert bench.warning.endswith("revised: 2")
        bench.restart()


@pytest.mark.parametrize(
    ("message", "cause"),
    [
        ({"time": TIME, "name": "cpu", "idle": 97}, ""),
        ({"name": "status"}, ""),
        ({"time": TIME, "battery": 3.6}, ""),
        ({"time": TIME, "name": "strain", "sensor": "door", "open": True}, ""),
        ({"time": "noon", "name": "strain", "sensor": "door", "value": 1, "open": True}, ""),
        ({"time": TIME, "sensor": "H1", "value": 601}, "it has no 'name'"),
        ({"time": TIME, "name": "strain", "sensor": "H1"}, "it has no 'value'"),
    ],
)
def test_only_and_ignore_pass_a_record_over_whatever_keys_it_lacks(begin, message, cause):
    bench = heard(begin, source("a", "#", METRICS + 'only = {name = "strain"}\nignore = ["door"]'), message)
    assert judged(bench) == [] and cause in bench.warning and bool(cause) == ("kept" in bench.warning)


def lora(form, more=""):
    return source("nodes", "#", f'format = "{form}"\nvalue_column = "strain"\n{more}')


@pytest.mark.parametrize(("name", "is_held"), [("H1", True), ("door", False)])
@pytest.mark.parametrize("decoded", [None, {}])
def test_an_undecoded_uplink_is_held_unless_its_device_is_ignored(begin, name, is_held, decoded):
    more = lora("chirpstack", 'ignore = ["door"]\nonly = {type = "data"}')
    bench = heard(begin, more, chirpstack(name, TIME, None, fPort=2, object=decoded))
    assert judged(bench) == [] and ("is not decoded" in bench.warning) == ("kept" in bench.warning) == is_held


@pytest.mark.parametrize(("key", "listed"), [("Device", "Device"), ("device", "codec.device")])
def test_a_codec_s_own_key_device_can_be_ignored(begin, key, listed):
    message = chirpstack("H1", TIME, {key: "X100", "strain": 601})
    assert judged(heard(begin, lora("chirpstack", f'ignore = ["{listed}"]'), message)) == [601]


def test_a_value_that_its_decoder_has_warned_of_is_held_until_the_warnings_are_ignored(begin, tmp_path):
    message = things_stack("H1", TIME, {"strain": 0})
    message["uplink_message"]["decoded_payload_warnings"] = ["open circuit"]
    bench = heard(begin, lora("things-stack"), message)
    assert judged(bench) == [] and "decoded_payload_warnings" in bench.warning
    bench.revise(
        wired_site(tmp_path / "new", more=lora("things-stack", 'ignore = ["decoded_payload_warnings"]'))
    )
    assert judged(bench) == [0]


@pytest.mark.parametrize(("key", "cell"), [("temperature_unit", "F"), ("temp_scale", "F"), ("temp_error", 1)])
def test_a_key_that_tells_of_the_temperature_is_not_taken_for_another_thermometer(begin, key, cell):
    bench = heard(begin, "", {"time": TIME, "sensor": "H1", "value": 601, "temperature": 68, key: cell})
    assert judged(bench) == [] and key in bench.warning


def test_a_held_column_gets_its_line_s_thermometer_when_it_is_read_again(begin, path, tmp_path):
    more = f'[sources.pier]\npaths = "{path}"\nspare = ["H*"]\nthermometers = '
    bench, _ = begin(more=more + '{T = ["H1"]}', columns={"per_kelvin": 5})
    append(path, f"time,H1,H9,T\n{TIME},701,709,20\n")
    assert judged(bench) == [601]
    bench.save()
    bench.revise(wired_site(tmp_path / "new", 9, more=more + '{T = ["H1", "H9"]}', columns={"per_kelvin": 5}))
    assert judged(bench) == [601, 609]


def test_a_nan_blanks_no_number_whose_exponent_has_three_digits(begin):
    bench, _ = begin("mqtt://broker/#", connects=False)
    bench.hear(
        ("pier", f'{{"time": "{TIME}", "H1": 6.010000E+002, "H2": NaN, "H3": 1.0e+999, "H4": -6E002}}')
    )
    assert judged(bench) == [601, -600]


@pytest.mark.parametrize(("listed", "wanted"), [("H9", [601]), ("H*", [601]), ("other", [601, 5000])])
def test_what_a_source_s_ignore_had_listed_is_passed_over_though_it_is_read_later(
    begin, path, tmp_path, listed, wanted
):
    more = f'[sources.pier]\npaths = "{path}"\nignore = ["{listed}"]\n'
    bench, logger = begin(more=more + source("deck", "#", 'ignore = ["H9"]'), connects=False)
    append(path, f"time,H1,H9\n{logger.stamp(0)},600,\n")
    bench.run(50)
    bench.revise(wired_site(tmp_path / "revised", 9, more=more), dated=True)
    append(path, f"{logger.stamp(1)},601,5000\n")
    for _ in range(2):
        bench.run(20)
        bench.save()
    assert sorted({x for each, _ in bench.saved for x in readings(each)}) == [600, *wanted]


def test_a_held_line_gets_its_temperature_from_a_thermometer_s_own_line(begin, path, tmp_path):
    more = (
        f'[sources.pier]\npaths = "{path}"\nsensor_column = "sensor"\nvalue_column = "value"\nthermometers = '
    )
    bench, _ = begin(more=more + '{T = ["H1"]}', columns={"per_kelvin": 5})
    append(path, f"time,sensor,value\n{TIME},H1,701\n{TIME},H9,709\n{TIME},T,20\n")
    assert judged(bench) == [601]
    bench.save()
    bench.revise(wired_site(tmp_path / "new", 9, more=more + '{T = ["H1", "H9"]}', columns={"per_kelvin": 5}))
    found = judged(bench)
    assert found == [601, 609]


def test_an_uplink_whose_gateway_s_clock_has_gone_back_gets_the_server_s_time(begin):
    message = chirpstack("H1", "2012-01-01T00:00:00Z", {"strain": 601}, rxInfo=[{"nsTime": TIME}])
    (verdict, *_) = heard(begin, lora("chirpstack"), message).run(20)
    assert verdict.time_ms == 1_805_961_600_000


@pytest.mark.parametrize("listed", ["*", "b*"])
def test_a_wildcard_for_keys_passes_over_no_device_whose_keys_are_sensors(begin, listed):
    more = source("nodes", "#", f'format = "chirpstack"\nignore = ["{listed}"]')
    assert judged(heard(begin, more, chirpstack("bridge", TIME, {"H1": 601, "battery": 3.6}))) == [601]


def test_a_mapped_column_s_held_lines_are_read_though_a_wildcard_fits_its_heading(begin, path, tmp_path):
    more = f'[sources.pier]\npaths = "{path}"\nignore = ["S*"]\nsensors = {{S1 = "H1", S9 = "H9"}}'
    bench, logger = begin(more=more)
    append(path, f"time,S1,S9,S10\n{logger.stamp(0)},601,609,0\n")
    assert judged(bench) == [601]
    bench.save()
    bench.revise(wired_site(tmp_path / "revised", 9, more=more), dated=True)
    assert judged(bench) == [601, 609]


@pytest.mark.parametrize(
    ("heading", "listed", "first", "then"),
    [
        ("S9 [ue]", "S*", "S9", "S9"),
        ("H9", "H9", "H9", "S8"),
        ("S9", "H*", "S8", "S9"),
        ("h9", "H*", "S8", "S8"),
    ],
)
def test_what_ignore_had_not_passed_over_is_read_once_its_sensor_is_added(
    begin, path, tmp_path, heading, listed, first, then
):
    more = f'[sources.pier]\npaths = "{path}"\nignore = ["{listed}"]\nsensors.'
    bench, logger = begin(at=1, more=f'{more}{first} = "X9"')
    append(path, f"time,H1,{heading}\n{logger.stamp(0)},601,609\n{logger.stamp(1)},600,\n")
    bench.run(20)
    bench.save()
    assert "kept" in bench.warning
    bench.revise(wired_site(tmp_path / "revised", 9, more=f'{more}{then} = "H9"'), dated=True)
    assert {*judged(bench)} == {601, 609}


@pytest.mark.parametrize(
    ("own", "gateways"),
    [
        ("2027-03-25T08:30:00Z", [{"nsTime": "2027-03-25T08:00:01Z"}, {"nsTime": TIME}]),
        (TIME, [{"nsTime": "2027-03-25T08:00:20.123456789+00:00"}]),
        (TIME, [{"nsTime": "2027-03-25T09:00:00Z", "timeSinceGpsEpoch": "1489996818s"}]),
        (TIME, [{"nsTime": "noon"}]),
        (TIME, [{}]),
    ],
    ids=["a fast clock", "a sound one", "kept by a gateway with GPS", "damaged", "no time of the server"],
)
def test_an_uplink_keeps_its_gateway_s_time_unless_the_server_s_shows_that_wrong(begin, own, gateways):
    message = chirpstack("H1", own, {"strain": 601}, rxInfo=gateways)
    (verdict, *_) = heard(begin, lora("chirpstack"), message).run(20)
    assert verdict.time_ms == 1_805_961_600_000


def test_a_held_line_gets_no_temperature_from_a_gauge_that_had_another_thermometer_then(
    begin, path, tmp_path
):
    more = (
        f'[sources.pier]\npaths = "{path}"\nsensor_column = "sensor"\nvalue_column = "value"\nthermometers = '
    )
    bench, _ = begin(more=more + '{S = ["H1"], T = ["H2"]}', columns={"per_kelvin": 5})
    cells = "H1,651", "H2,702", "H9,709", "S,10", "T,20"
    append(path, "time,sensor,value\n" + "".join(f"{TIME},{each}\n" for each in cells))
    assert judged(bench) == [601, 602]
    bench.save()
    moved = more + '{T = ["H1", "H9", "H2"]}'
    bench.revise(wired_site(tmp_path / "new", 9, more=moved, columns={"per_kelvin": 5}))
    assert judged(bench) == [601, 602, 609]


def test_a_held_line_gets_its_temperature_though_its_gauge_replaces_the_thermometer_s_only_one(
    begin, path, tmp_path
):
    more = (
        f'[sources.pier]\npaths = "{path}"\nsensor_column = "sensor"\nvalue_column = "value"\nthermometers = '
    )
    bench, _ = begin(more=more + '{T = ["H1"]}', columns={"per_kelvin": 5})
    append(path, f"time,sensor,value\n{TIME},H2,702\n{TIME},H9,709\n{TIME},T,20\n")
    assert judged(bench) == [] and bench.verdicts()
    bench.save()
    bench.revise(wired_site(tmp_path / "new", 9, more=more + '{T = ["H9"]}', columns={"per_kelvin": 5}))
    assert judged(bench) == [609]


def test_held_lines_get_their_temperatures_though_their_gauge_is_first_added_under_a_wrong_name(
    begin, path, tmp_path
):
    more = (
        f'[sources.pier]\npaths = "{path}"\nsensor_column = "sensor"\nvalue_column = "value"\nthermometers = '
    )
    bench, _ = begin(more=more + '{T = ["H1"]}', columns={"per_kelvin": 5})
    append(path, f"time,sensor,value\n{TIME},H2,702\n{TIME},H10,709\n{TIME},T,20\n")
    assert judged(bench) == [] and bench.verdicts()
    for last in 9, 10:
        bench.save()
        own = more + f'{{T = ["H{last}"]}}'
        bench.revise(wired_site(tmp_path / f"new{last}", last, more=own, columns={"per_kelvin": 5}))
        assert judged(bench) == [609] * (last == 10)
