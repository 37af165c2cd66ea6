"""The brokers' passwords. Each is sent only to the broker for which it was given.

A file, or else the environment, has one line `mqtts://USER@HOST:PORT PASSWORD` for each login. A password
alone will do if this machine names only one broker that needs any.
"""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from oddspan.errors import UserError
from oddspan.settings.brokers import Broker

PASSWORD: Final = "ODDSPAN_MQTT_PASSWORD"
_SCHEMES: Final = "mqtt://", "mqtts://"


class Passwords:
    """`named` has the brokers of the command line and of this machine's site. Raises UserError."""

    def __init__(self, file: Path | None, named: Iterable[Broker]) -> None:
        self._file = file
        self._logins = {x.login: x for x in sorted(named, key=lambda each: bool(each.password)) if x.user}
        """Of several addresses with one login, that which has its password."""
        self._needy = {each.place for each in self._logins.values() if not each.password}
        self._given()

    def of(self, broker: Broker) -> str | None:
        """The file is read each time, so a changed password needs no restart."""
        given, named = self._given(), self._logins.get(broker.login, broker)
        return broker.password or given.get(broker.login) or named.password or given.get(broker.place)

    def as_text(self) -> str:
        """For a file that gives the same passwords. It is empty if there are none."""
        own = {login: password for login, each in self._logins.items() if (password := self.of(each))}
        if len(self._logins) == 1:
            return "".join(f"{password}\n" for password in own.values())
        return "".join(f"{login} {password}\n" for login, password in own.items())

    def _given(self) -> dict[str, str]:
        """By login, or by its broker's place for a password alone."""
        text = self._file.read_text("utf-8-sig", "replace") if self._file else os.environ.get(PASSWORD, "")
        if text.lstrip().startswith(_SCHEMES):
            lines = (each.lstrip() for each in text.splitlines())
            return dict(self._entry(each, number) for number, each in enumerate(lines, 1) if each)
        if (password := text.rstrip("\r\n")) and len(self._needy) > 1:
            places, login = " and ".join(sorted(self._needy)), min(self._logins)
            raise UserError(
                f"{self._file or PASSWORD} has one password, but {places} each need their own;"
                f" give it a line for each login, such as `{login} PASSWORD`"
            )
        return dict.fromkeys(self._needy, password) if password else {}

    def _entry(self, line: str, number: int) -> tuple[str, str]:
        """No error quotes the line, which may be a password."""
        login, *password = line.split(maxsplit=1)
        try:
            if password and (broker := Broker.at(f"{login}/#")).user:
                return broker.login, password[0]
        except UserError:
            pass
        raise UserError(f"{self._file or PASSWORD}, line {number}, must be mqtts://USER@HOST:PORT PASSWORD")
