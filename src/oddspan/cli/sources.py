"""`oddspan add-source`."""

import glob
import logging
import re
import tomllib
from decimal import Decimal
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Final

import typer

from oddspan.cli.text import printable
from oddspan.errors import UserError

if TYPE_CHECKING:
    from oddspan.feed.sample import SampleReading
    from oddspan.site.model import Site

SHOWN_RECORDS: Final = 5


def add_source(
    sample: Annotated[
        Path, typer.Argument(help="A logger's file, or a file that holds one of its messages.")
    ],
    site: Annotated[Path, typer.Option(metavar="DIR", help="The site's folder.")] = Path("site"),
    name: Annotated[str | None, typer.Option(help="The source's name. Default: the sample's.")] = None,
    paths: Annotated[
        list[str] | None,
        typer.Option(
            metavar="GLOB", help="The files to read. Default: the sample, and its like by rotation."
        ),
    ] = None,
    topic: Annotated[
        str | None, typer.Option(metavar="URL", help="For a message: mqtt://HOST/TOPIC, with any wildcards.")
    ] = None,
    settings: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=VALUE", help="Add or correct a setting. Repeat this for several."),
    ] = None,
    yes: Annotated[bool, typer.Option("--yes", help="Add it without asking.")] = False,
) -> None:
    """Propose a live source's declaration from a sample, show what it reads, and add it to site.toml."""
    from oddspan.feed.sources import require_feedable
    from oddspan.runtime.files import write_whole
    from oddspan.site.load import load_site

    logging.getLogger("oddspan.feed").setLevel(logging.ERROR)  # The preview has its warnings.
    is_beside = (opened := load_site(site, live=True)).settings.has_fed_channels
    require_feedable(opened := opened.side(is_beside), is_beside)
    if not (opened.wired or is_beside):
        _note("the site has a mesh, so the channels of this source's sensors need fed = true")
    name, path = name or re.sub(r"[^A-Za-z0-9_-]+", "_", sample.stem), opened.paths["site.toml"]
    if any(each.name == name for each in opened.settings.sources):
        raise UserError(f"the site has a source {name!r} already; edit that, or give another --name")
    globs = [*map(_from_anywhere, paths or ())] or _globs_of(sample.absolute()) * (not topic)
    given = {key: each for key, each in {"topic": topic, "paths": globs}.items() if each}
    given |= map(_setting, settings or ())
    while not (text := _proposed(opened, sample, name, given)):
        if yes or not (
            answer := typer.prompt("A setting, as KEY=VALUE, or nothing to stop", "", show_default=False)
        ):
            raise UserError(
                "the sample gives no record, so nothing was added; correct the proposal with --set"
            )
        given |= [_setting(answer)]
    if not yes:
        typer.confirm(f"Is that what the logger measured? Add it to {path}?", abort=True)
    write_whole(path, text.encode(), path.stat().st_mode & 0o777)
    print(f"Added it to {path}. A cluster that is running takes it with `oddspan revise`.")


def _proposed(site: "Site", sample: Path, name: str, given: dict[str, Any]) -> str | None:
    """Shows the declaration and what it reads. Returns site.toml with it, if it reads any record."""
    from oddspan.feed.sample import SourceSample
    from oddspan.settings.brokers import Broker
    from oddspan.settings.file import parse_settings, partial_declaration
    from oddspan.settings.schema import as_toml

    def as_lines(table: dict[str, Any]) -> str:
        key = name if re.fullmatch(r"[\w-]+", name, re.ASCII) else as_toml(name)
        return "".join([f"[sources.{key}]\n", *(f"{key} = {as_toml(x)}\n" for key, x in table.items())])

    stated, path = partial_declaration("--set", "", given), site.paths["site.toml"]
    topic = stated.topic and re.sub("[#+]", lambda _: sample.stem, Broker.at(stated.topic).topic)
    try:
        reader = SourceSample(site, sample, topic, stated)
        own = as_lines({key: given[key] for key in given if key in ("topic", "paths")} | reader.proposal())
    except UserError as error:
        _note(f"{sample}: {str(error).replace('readings.csv', 'it')}")
        return None
    print("\n".join(map(printable, own.splitlines())), end="\n\n")
    text = f"{path.read_text('utf-8-sig').rstrip()}\n\n{own}"
    _show(preview := reader.read(declared := parse_settings(text, path).sources[-1]))
    for key in declared.only.keys() - stated.only.keys():
        _note(f"`only` passes over each record that has any other {key!r}, without a word")
    return text if preview.records else None


def _globs_of(sample: Path) -> list[str]:
    """For it and its rotated copies, and for its series if it is a link or has a date in its name."""
    from oddspan.feed.globs import glob_of, series_of, unrotated

    globs, target = [f"{glob.escape(str(sample))}*"], str(sample.resolve())
    if sample.is_symlink():
        return [
            *globs,
            glob_of(target, str(sample.with_name(Path(series_of(target)).name))).rstrip("*") + "*",
        ]
    if (plain := sample.with_name(unrotated(sample.name))) != sample:
        return [f"{glob.escape(str(plain))}*", glob_of(str(sample), str(plain)).rstrip("*") + "*"]
    return globs


def _from_anywhere(pattern: str) -> str:
    """In site.toml, a relative path begins in the site's folder."""
    return str(Path(glob.escape(str(Path.cwd())), pattern))


def _setting(text: str) -> tuple[str, Any]:
    """A value that is no TOML is taken as text, as a shell removes the quotes."""
    key, equals, value = map(str.strip, text.partition("="))
    if not equals:
        raise UserError(f"--set {text!r} must be KEY=VALUE, such as time_zone=Europe/Berlin")
    try:
        return key, tomllib.loads(f"value = {value}", parse_float=Decimal)["value"]
    except ValueError:
        return key, value


def _show(preview: "SampleReading") -> None:
    from oddspan.readings.times import as_datetime

    count = len({sensor for _, _, sensor, _ in preview.records})
    if preview.records:
        print(f"Records in the sample: {len(preview.records):,}. Sensors: {count:,}. The first records are:")
    for time_us, layer, sensor, value in preview.records[:SHOWN_RECORDS]:
        shown = "no reading" if value != value else f"{value:.15g}{' °C' * layer}"
        print(printable(f"  {as_datetime(time_us):%F %T} UTC  {sensor}  {shown}"))
    for cause in preview.causes:
        _note(cause)


def _note(cause: str) -> None:
    print(printable("Note: " + re.sub(r" in site\.toml's \[.*?\]", "", cause)))
