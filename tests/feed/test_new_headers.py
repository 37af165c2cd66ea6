"""No record below a new header is read under the old one."""

import pytest

from harness.feeds import append, readings, wired_site
from oddspan.log.values import values_of

OLD = "time,H1,H2,H3\n{0},601,602,603\n"


def read(begin, path, more, *texts):
    """The second round's values by sensor. An empty text stands for a rotation."""
    bench, logger = begin(at=1, more=f'[sources.pier]\npaths = "{path}*"\n{more}')
    for text in texts:
        append(path, text.format(*map(logger.stamp, range(2)))) if text else path.rename(f"{path}.1")
        bench.run()
    bench.run(20)
    found = (values_of(each).items() for each in bench.verdicts() if each.tick == 1)
    return {f"H{sensor + 1}": each.value for own in found for sensor, each in own}


def test_only_does_not_pass_a_new_header_over(begin, path):
    texts = "time,H1,H2,q\n{0},601,602,good\n", "time,H2,H1,q\n{1},612,611,good\n"
    assert read(begin, path, 'only = {q = "good"}', *texts) == {"H1": 611, "H2": 612}


@pytest.mark.parametrize("rotation", [(), ("",)])
@pytest.mark.parametrize(
    ("texts", "wanted"),
    [
        (["time,H1,H3\n{1},611,613,\n"], {"H1": 611, "H3": 613}),
        (["record,time,H1,H2,H3\n7,{1},611,612,613\n"], {"H1": 611, "H2": 612, "H3": 613}),
        (["record,time,H1,H2,H3\n", "7,{1},611,612,\n"], {"H1": 611, "H2": 612}),
        (["Site,Pier\ntime,H3,H2,H1\n", "{1},613,612,611\n"], {"H1": 611, "H2": 612, "H3": 613}),
        (["time,H3,H2\n{1},613,612,611\n"], {}),
    ],
    ids=["a last comma", "a first column", "its record comes later", "a title", "a column without a heading"],
)
def test_a_new_header_is_taken_for_no_cut_one_and_no_remark(begin, path, rotation, texts, wanted):
    assert read(begin, path, 'ignore = ["record"]', OLD, *rotation, *texts) == wanted


@pytest.mark.parametrize(
    ("cell", "wanted"), [("0.0", {"H1": 611}), ("00", {"H1": 611}), ("0.5", {}), ("no", {})]
)
def test_a_number_in_only_fits_however_it_is_spelt(begin, path, cell, wanted):
    texts = "time,H1,flag\n{0},601,0\n", f"{{1}},611,{cell}\n"
    assert read(begin, path, "only = {flag = 0}", *texts) == wanted


@pytest.mark.parametrize("remark", ["RESTART,watchdog,ok", "RESTART,H2,ok"])
def test_a_remark_is_no_header_though_the_last_column_is_blank(begin, path, remark):
    texts = "time,H1,H2,note\n{0},601,602,\n", f"{remark}\n{{1}},611,612,\n"
    assert read(begin, path, 'ignore = ["note"]', *texts) == {"H1": 611, "H2": 612}


@pytest.mark.parametrize("quote", ["", '"'], ids=["bare", "quoted"])
@pytest.mark.parametrize("is_declared", [False, True])
def test_a_first_record_with_a_very_long_cell_is_judged_or_held(begin, path, is_declared, quote):
    more = f'[sources.pier]\npaths = "{path}"' if is_declared else "[readings]"
    bench, logger = begin(at=2, more=f'{more}\nignore = ["wave"]')
    lines = (f"{logger.stamp(n)},60{n},{quote}{'a' * 140_000}{quote}\n" for n in range(3))
    append(path, "time,H1,wave\n" + "".join(lines))
    found = [x for each in bench.run(30) for x in readings(each)]
    assert found == [600, 601, 602] or (quote and bench.warning.endswith("revised: 3"))


def test_a_remark_that_a_wrong_declaration_took_for_a_header_is_handed_on_to_no_later_file(
    begin, path, tmp_path
):
    source = f'[sources.pier]\npaths = "{path}*"\n'
    bench, logger = begin(at=3, more=source + 'separator = "|"')
    for record, above in enumerate(["time,H1,H2\n", "restarted at this time,H1\n", ""]):
        append(path, f"{above}{logger.stamp(record)},60{record},600\n")
        assert bench.run() == []
        path.rename(f"{path}.{record}")
    bench.revise(wired_site(tmp_path / "revised", more=source))
    assert [readings(each)[0] for each in bench.run(30)] == [600, 601, 602]


def test_records_under_a_new_header_are_read_though_a_known_one_soon_follows(begin, path):
    bench, logger = begin(at=3)
    append(path, OLD.format(logger.stamp(0)))
    bench.run(30)
    append(path, f"time,H3,H2,H1\n{logger.stamp(1)},603,602,601\n{OLD.format(logger.stamp(2))}")
    assert [*map(readings, bench.run(30))] == [[601, 602, 603]] * 2
