"""What `run` wrote in each release is read and exported whole. The sites are those of the data folders."""

import json

import msgspec
import polars as pl
import pytest

import oddspan
from harness.upgrade.archives import holds, unpack
from oddspan.cli.client import TableName, export
from oddspan.report.page import report

ARCHIVES = {"06183f1": "06183f1.results.tar.xz", "5b05740": "5b05740.tar.xz"}


def unpacked(release, folder):
    return unpack(ARCHIVES[release], folder) / "results"


def lines(path):
    return [json.loads(line) for line in path.read_bytes().splitlines()]


@pytest.mark.parametrize("release", ARCHIVES)
def test_a_released_runs_rounds_are_read_and_exported(tmp_path, release):
    folder = unpacked(release, tmp_path)
    results, written = oddspan.Results(folder=folder), lines(folder / "rounds.jsonl")
    assert results == oddspan.Results(folder) and results.folder == folder
    assert len(written) == 40 and holds(msgspec.to_builtins(list(results.rounds())), written)
    assert [each.value for each in results.values("S1", range(0, 40, 2))] == [
        entry["value"]
        for each in written[::2]
        for entry in each["channels"]["strain"]["threshold"]
        if entry["sensor"] == "S1"
    ]
    export(str(folder), tmp_path / "whole.jsonl")
    assert holds(lines(tmp_path / "whole.jsonl"), written)
    for table, rows in {"flags": 147 + 5 * 40, "rounds": 40, "missing": 14}.items():
        export(str(folder), tmp_path / "out.csv", TableName(table))
        export(str(folder), tmp_path / "out.parquet", TableName(table))
        assert (
            len(pl.read_csv(tmp_path / "out.csv")) == len(pl.read_parquet(tmp_path / "out.parquet")) == rows
        )


def test_what_06183f1_did_not_write_is_refused_with_the_cause(tmp_path):
    with pytest.raises(oddspan.UserError, match="kept only rounds"):
        list(oddspan.Results(unpacked("06183f1", tmp_path)).events())


def test_the_values_alarms_and_revisions_of_5b05740_are_read_and_reported(tmp_path):
    results = oddspan.Results(folder := unpacked("5b05740", tmp_path))
    for name in ("round_values", "events", "alarms", "revisions"):
        written = lines(folder / f"{name.removeprefix('round_')}.jsonl")
        assert written and holds(json.loads(msgspec.json.encode(list(getattr(results, name)()))), written)
    assert "S4" in report(results)
