"""Opening a site's folder."""

import os
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.readings.text import require_one_encoding
from oddspan.settings.file import read_settings
from oddspan.settings.schema import SiteSettings, suggest
from oddspan.site.files import SiteFiles
from oddspan.site.held import HeldFile
from oddspan.site.model import Channel, FaultEvent, Site

__all__ = ["Channel", "FaultEvent", "Site", "load_site"]

RECORDED: Final = ("readings.csv", "readings.parquet", "temperatures.csv", "temperatures.parquet")
TABLES: Final = ("sensors.csv", "gateways.csv", "links.csv", *RECORDED)
FILES: Final = ("site.toml", "events.csv", *TABLES)


def load_site(
    folder: str | os.PathLike[str],
    need_readings: bool = True,
    live: bool = False,
    lenient: bool = False,
) -> Site:
    """Read the settings and the roster. The rest is read when it is needed, or by `Site.check`.

    A site that lacks readings can be checked, and has no rounds. So has a `live` one, whose readings come
    from real gateways: any such file is left out. If `lenient`, readings and events may name unknown
    nodes, as they do once a revision in the log has retired or added some.
    """
    files = find_files(Path(folder))
    if live:
        files = {name: path for name, path in files.items() if name not in RECORDED}
    site = _open(Path(folder), files, need_readings and not live, lenient)
    site.endless |= live and bool(site.settings.bridge)
    return site


def load_settings(folder: Path) -> SiteSettings:
    return _settings(folder, find_files(folder))


def _settings(folder: Path, files: dict[str, Path], name: str | None = None) -> SiteSettings:
    if "site.toml" not in files:
        raise UserError(f"{folder} has no site.toml; `oddspan new DIR` writes a site to start from")
    return read_settings(files["site.toml"], name)


def settings_of(files: SiteFiles) -> SiteSettings:
    if "site.toml" not in files.packed:
        raise UserError("the revision has no site.toml")
    return read_settings(HeldFile.of("site.toml", files.content("site.toml")), files.folder_name or "site")


def open_files(files: SiteFiles, saved: bool = True) -> Site:
    """A revision's files as a site by themselves, without readings."""
    if saved and not settings_of(files).readings.encoding:
        files = files.legible()
    site = _open(
        Path("the revision"), files.held(), need_readings=False, name=files.folder_name or "site", saved=saved
    )
    site.files, site.paths = files, {}
    return site


def _open(
    folder: Path,
    files: dict[str, Path],
    need_readings: bool,
    lenient: bool = False,
    name: str | None = None,
    saved: bool = False,
) -> Site:
    settings = _settings(folder, files, name)
    if settings.bridge is not None:
        from oddspan.site.bridge.site import BridgeSite

        for table in files.keys() & TABLES:
            raise UserError(
                f"{folder} has both {files[table].name} and a [bridge] table in site.toml; keep one"
            )
        return BridgeSite(folder, settings, files)

    from oddspan.site.tables import TableSite

    for table in ("sensors.csv", "gateways.csv"):
        if table not in files:
            raise UserError(f"{folder} has no {table}")
    for stem in "readings", "temperatures":
        if f"{stem}.csv" in files and f"{stem}.parquet" in files:
            raise UserError(f"{folder} has both {stem}.csv and {stem}.parquet; keep one")
    if need_readings and "readings.csv" not in files and "readings.parquet" not in files:
        raise UserError(
            f"{folder} has no readings.csv or readings.parquet; "
            "live readings need `oddspan add-source` and `oddspan up`, and `tune` and `calibrate` then "
            "take --from URL"
        )
    if not saved:
        require_one_encoding([files["sensors.csv"], files["gateways.csv"]], settings.readings.encoding)
    return TableSite(folder, settings, files, lenient)


def find_files(folder: Path) -> dict[str, Path]:
    """The files of a site, by their names in lower case."""
    try:
        paths = sorted(folder.iterdir())
    except OSError as error:
        raise UserError(f"{folder} is not a site's folder: {error.strerror}") from None
    files: dict[str, Path] = {}
    for path in paths:
        if (name := path.name.lower()) in FILES:
            if name in files:
                raise UserError(f"{folder} has both {files[name].name} and {path.name}; keep one")
            if not path.is_file():
                raise UserError(f"{path} is not a file")
            files[name] = path
    # An optional table under a wrong name would otherwise be left out without a word.
    absent = [name for name in ("links.csv", "events.csv") if name not in files]
    for path in paths:
        if path.suffix.lower() in (".csv", ".txt", ".tsv") and path.name.lower() not in FILES:
            for name in absent:
                if suggest(path.name.split(".")[0], [name.removesuffix(".csv")], cutoff=0.85):
                    raise UserError(f"{path} would not be read; name it {name}, or move it out of the site")
    return files
