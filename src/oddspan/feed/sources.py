"""What a feed is asked to follow, as its command line and the site's `[sources]` say it."""

import glob
import os
import re
import ssl
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from fnmatch import fnmatchcase
from functools import cached_property
from pathlib import Path

from oddspan.errors import UserError
from oddspan.feed.passwords import Passwords
from oddspan.feed.spool import Layer
from oddspan.runtime.files import write_whole
from oddspan.settings.brokers import Broker
from oddspan.settings.schema import Declaration
from oddspan.site.load import load_settings
from oddspan.site.model import Site


def require_feedable(site: Site, beside: bool = False) -> None:
    """`beside` a mesh, whose readings file may state an interval."""
    if site.gauges is None:
        raise UserError(f"{site.folder} is a generated bridge, and a feed needs a site with a sensors.csv")
    if site.settings.has_fed_channels and not beside:
        raise UserError(
            f"{site.folder} has fed channels beside a mesh, so the cluster file needs feed = true"
        )
    if not beside and (stated_s := site.settings.readings.interval_seconds) not in (None, site.round_seconds):
        cure = f"set round_seconds = {stated_s:g}, or take interval_seconds out"
        raise UserError(f"{site.paths['site.toml']}: live rounds last as long as they stand for; {cure}")


@dataclass(frozen=True)
class FeedOptions:
    readings: tuple[str, ...]
    temperatures: tuple[str, ...] = ()
    since: str | None = None
    password_file: Path | None = None
    ca_file: Path | None = None
    client_certificate: Path | None = None

    def brokers(self, declared: Sequence[Declaration]) -> list[Broker]:
        sources = *self.readings, *self.temperatures, *(each.topic for each in declared if each.topic)
        return list(filter(None, map(Broker.of, sources)))

    def passwords(self, declared: Sequence[Declaration]) -> Passwords:
        """`declared` must be of this machine's copy of the site, as others can make a revision."""
        return Passwords(self.password_file, self.brokers(declared))

    @property
    def since_time(self) -> datetime | None:
        """A time without a zone is this machine's."""
        try:
            return datetime.fromisoformat(self.since).astimezone() if self.since else None
        except ValueError:
            raise UserError(f"--from {self.since!r} must be a time, such as 2027-03-02T08:00Z") from None

    def check(self, declared: Sequence[Declaration] = ()) -> None:
        """Raises UserError. A file may be yet to come, but its folder must be there."""
        if not (self.readings or declared):
            raise UserError("name a SOURCE, or declare one in site.toml, as `oddspan add-source` does")
        for source in self.readings + self.temperatures:
            if not (Broker.of(source) or is_a_glob(source) or Path(source).parent.is_dir()):
                raise UserError(f"cannot follow {source}: there is no folder {Path(source).parent}")
        brokers = self.brokers(declared)
        if self.password_file and not any(broker.user for broker in brokers):
            raise UserError("--password-file needs a broker with a user, as in mqtts://USER@HOST/TOPIC")
        if any(broker.scheme == "mqtts" for broker in brokers):
            tls_context(self)
        elif self.ca_file or self.client_certificate:
            raise UserError("--ca-file and --client-certificate need a source that begins with mqtts://")
        _ = self.since_time, self.passwords(declared)

    def arguments(self, secret: Path, declared: Sequence[Declaration] = ()) -> list[str]:
        """For `oddspan feed`. Any user can read a command line, so a password goes into the file `secret`."""

        def named(source: str) -> str:
            return str(Broker.of(source) or Path(source).absolute())

        password_file = self.password_file
        is_whole = password_file and not any(each.password for each in self.brokers(declared))
        if not is_whole and (text := self.passwords(declared).as_text()):
            write_whole(password_file := secret, text.encode(), 0o600)
        arguments = [*map(named, self.readings), *(f"--temperatures={named(x)}" for x in self.temperatures)]
        paths = password_file, self.ca_file, self.client_certificate
        for option, path in zip(("password-file", "ca-file", "client-certificate"), paths, strict=True):
            arguments += [f"--{option}={path.absolute()}"] if path else []
        return arguments + [f"--from={self.since}"] * bool(self.since)


class Wiring:
    """`declared` has a revision's sources, and `folder` is this machine's copy of the site.

    Whoever may revise a site must not thereby read this machine's other files, or be sent its password. So a
    revision leads only to the brokers, and into the folders, that the command line or that copy names.
    """

    def __init__(self, options: FeedOptions, declared: Sequence[Declaration], folder: Path) -> None:
        self.options, self.declared, self._folder = options, declared, folder
        named = [x if Broker.of(x) else os.path.abspath(x) for x in options.readings + options.temperatures]
        with suppress(UserError):
            named += (x for own in load_settings(folder).sources for x in (own.topic, *self.globs(own)) if x)
        self._places = {os.path.realpath(folder), *map(_place, named)}

    def globs(self, declared: Declaration) -> list[str]:
        home = glob.escape(os.path.abspath(self._folder))
        return [os.path.normpath(os.path.join(home, each)) for each in declared.paths]

    def refusal(self, declared: Declaration) -> str | None:
        for place in map(_place, [declared.topic] if declared.topic else self.globs(declared)):
            if not any(f"{place}/".startswith(f"{each.rstrip('/')}/") for each in self._places):
                cure = f"declare it in {self._folder / 'site.toml'} too, and restart the feed"
                return f"[sources.{declared.name}] is not followed, as only a revision names {place}; {cure}"
        return None

    @property
    def followed(self) -> list[Declaration]:
        return [each for each in self.declared if not self.refusal(each)]

    @cached_property
    def topics(self) -> dict[tuple[Layer, str], tuple[Broker, str | None]]:
        """By layer and address, each with its client id if that is declared."""
        given = zip(Layer, (self.options.readings, self.options.temperatures), strict=True)
        own = [(layer, Broker.of(source), None) for layer, sources in given for source in sources]
        declared = [(layer_of(x), Broker.at(x.topic), x.client_id) for x in self.followed if x.topic]
        return {(layer, str(broker)): (broker, name) for layer, broker, name in (*own, *declared) if broker}

    @cached_property
    def subscriptions(self) -> object:
        """All that decides which messages come, and whose they are."""
        return self.topics, [(each.name, each.topic, each.only) for each in self.declared if each.topic]

    @staticmethod
    def source_of(declared: Declaration) -> str:
        return f"[sources.{declared.name}]"

    def names_at(self, layer: Layer, address: str) -> list[str]:
        """Of the sources that declare one of `topics`."""
        own = (x for x in self.followed if x.topic and str(Broker.at(x.topic)) == address)
        return [each.name for each in own if layer_of(each) == layer]

    def is_sole(self, layer: Layer) -> bool:
        """Whether one file is its only undeclared source, so that all of `[readings]` is meant for that."""
        first, *others = [*(self.options.readings, self.options.temperatures)[layer], ""]
        return len(others) == 1 and not (Broker.of(first) or os.path.isdir(first) or is_a_glob(first))


def layer_of(declared: Declaration) -> Layer:
    return Layer[declared.quantity.upper()]


def is_a_glob(path: str) -> bool:
    return glob.escape(path) != path and not os.path.lexists(path)


def fits(path: str, pattern: str) -> bool:
    def fit(parts: list[str], patterns: list[str]) -> bool:
        if not (parts and patterns):
            return not parts and not patterns
        if patterns[0] == "**":
            return fit(parts, patterns[1:]) or fit(parts[1:], patterns) or len(patterns) == 1
        return fnmatchcase(parts[0], patterns[0]) and fit(parts[1:], patterns[1:])

    return fit(path.split("/"), pattern.split("/"))


def _place(source: str) -> str:
    """A topic's broker, or the folder in which all of a path's files lie."""
    if broker := Broker.of(source):
        return broker.place
    fixed = re.split(r"[*?]|\[(?![\[*?]\])", source)[0].replace("[[]", "[")
    return os.path.realpath(fixed if fixed == source and os.path.isdir(fixed) else os.path.dirname(fixed))


def tls_context(options: FeedOptions) -> ssl.SSLContext:
    path = options.ca_file
    try:
        context = ssl.create_default_context(cafile=path)
        if path := options.client_certificate:
            context.load_cert_chain(path, password="")
    except ssl.SSLError:
        needs = "certificates" if path == options.ca_file else "a certificate and its unencrypted key"
        raise UserError(f"{path} must be a PEM file with {needs}") from None
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from None
    return context
