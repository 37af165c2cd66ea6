"""`[sources.NAME]` in site.toml."""

from pathlib import Path

import pytest

from harness.feeds import wired_site
from oddspan.errors import UserError
from oddspan.settings.file import declaration, parse_settings
from oddspan.site.history import History

CHANNEL = "[channels.strain]\nresolution = 1\nk = 1\n"


def test_a_declaration_gives_back_the_table_that_it_was_read_from():
    table = {"topic": "mqtt://broker/pier/#", "format": "json", "only": {"q": [True]}, "time_zone": "UTC"}
    assert declaration("site.toml", "pier", table).table == table


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        ("", "needs either paths or a topic"),
        ('paths = "a"\ntopic = "mqtt://b/c"', "needs either paths or a topic"),
        ('topic = "pier/#"', "mqtt://"),
        ('topic = "mqtt://me:secret@b/c"', "--password-file"),
        ('paths = "a"\nformat = "xml"', "it must be 'csv' or"),
        ('paths = "a"\nformat = "json"\nrecords = "a["', "jmespath expression"),
        ('paths = "a"\nseparator = ";;"', "one character"),
        ('paths = "a"\nvalue_column = "v"', "needs sensor_column"),
        ('paths = "a"\ntime_column = 2', "needs header_row"),
        ('paths = "a"\nsensors = {a = 1}', "as in"),
        ('paths = "a"\ntime_zone = "Mars"', "time_zone is 'Mars'"),
        ('path = "a"', "did you mean 'paths'"),
    ],
)
def test_a_faulty_declaration_is_refused_with_its_cause(lines, cause):
    with pytest.raises(UserError, match=r"\[sources.pier\]") as refusal:
        parse_settings(f"{CHANNEL}[sources.pier]\n{lines}", Path("site.toml"))
    assert cause in str(refusal.value)


def test_two_sources_of_one_broker_cannot_share_a_client_id():
    sources = "".join(
        f'[sources.{x}]\ntopic = "mqtt://b/{x}"\nclient_id = "feed"\n' for x in ("pier", "deck")
    )
    with pytest.raises(UserError, match="needs another client_id"):
        parse_settings(CHANNEL + sources, Path("site.toml"))


def test_a_revision_says_what_it_changes_of_the_sources(tmp_path):
    before = wired_site(tmp_path / "a", more='[sources.pier]\npaths = "a"\n[sources.deck]\npaths = "b"')
    after = wired_site(tmp_path / "a", more='[sources.pier]\npaths = "a"\ndate_order = "dmy"')
    changes = History.begin(before).draft(after.files).changes
    assert changes == ("[sources.pier] date_order: from none to dmy", "source deck removed")
