"""What a feed is asked to follow, as its command line says it."""

import os
import ssl
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.runtime.files import write_whole
from oddspan.site.brokers import Broker
from oddspan.site.model import Site

PASSWORD: Final = "ODDSPAN_MQTT_PASSWORD"


def require_feedable(site: Site) -> None:
    if site.gauges is None:
        raise UserError(f"{site.folder} is a generated bridge, and a feed needs a site with a sensors.csv")
    if (stated_s := site.settings.readings.interval_seconds) not in (None, site.round_seconds):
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

    @property
    def brokers(self) -> list[Broker]:
        return list(filter(None, map(Broker.of, self.readings + self.temperatures)))

    @property
    def since_time(self) -> datetime | None:
        """A time without a zone is this machine's."""
        try:
            return datetime.fromisoformat(self.since).astimezone() if self.since else None
        except ValueError:
            raise UserError(f"--from {self.since!r} must be a time, such as 2027-03-02T08:00Z") from None

    @property
    def password(self) -> str | None:
        """For a broker whose URL has none."""
        if self.password_file:
            return self.password_file.read_text("utf-8-sig", "replace").rstrip("\r\n")
        return os.environ.get(PASSWORD)

    def check(self) -> None:
        """Raises UserError. A file may be yet to come, but its folder must be there."""
        for source in self.readings + self.temperatures:
            if not Broker.of(source) and not Path(source).parent.is_dir():
                raise UserError(f"cannot follow {source}: there is no folder {Path(source).parent}")
        if self.password_file and not any(broker.user for broker in self.brokers):
            raise UserError("--password-file needs a broker with a user, as in mqtts://USER@HOST/TOPIC")
        if any(broker.scheme == "mqtts" for broker in self.brokers):
            tls_context(self)
        elif self.ca_file or self.client_certificate:
            raise UserError("--ca-file and --client-certificate need a source that begins with mqtts://")
        _ = self.since_time, self.password

    def arguments(self, secret: Path) -> list[str]:
        """For `oddspan feed`. Any user can read a command line, so a password goes into the file `secret`."""

        def named(source: str) -> str:
            return str(Broker.of(source) or Path(source).absolute())

        passwords = {each.password or self.password for each in self.brokers if each.user} - {None}
        if len(passwords) > 1:
            raise UserError("the brokers of `up` must have the same password; see `oddspan feed`")
        password_file = self.password_file
        if passwords and not (password_file and passwords == {self.password}):
            write_whole(password_file := secret, f"{passwords.pop()}\n".encode(), 0o600)
        arguments = [*map(named, self.readings), *(f"--temperatures={named(x)}" for x in self.temperatures)]
        paths = password_file, self.ca_file, self.client_certificate
        for option, path in zip(("password-file", "ca-file", "client-certificate"), paths, strict=True):
            arguments += [f"--{option}={path.absolute()}"] if path else []
        return arguments + [f"--from={self.since}"] * bool(self.since)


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
