"""The address of an MQTT broker, with a topic."""

import re
from typing import Final, NamedTuple
from urllib.parse import quote, unquote, urlsplit

from oddspan.errors import UserError

_PORTS: Final = {"mqtt": 1883, "mqtts": 8883}


class Broker(NamedTuple):
    scheme: str
    host: str
    port: int
    topic: str
    user: str | None
    password: str | None

    @classmethod
    def of(cls, source: str) -> "Broker | None":
        """None for a path."""
        return cls.at(source) if "://" in source else None

    @classmethod
    def at(cls, source: str) -> "Broker":
        """A `#` in the topic is MQTT's wildcard."""
        unfit = UserError(
            "a source is a file, a folder, mqtt://[USER@]HOST[:PORT]/TOPIC, or mqtts:// for TLS"
        )
        try:
            url = urlsplit(source.replace("#", "%23").replace("?", "%3F"))
            port, topic = url.port or _PORTS[url.scheme], unquote(url.path[1:])
        except (ValueError, KeyError):
            raise unfit from None
        if url.scheme not in _PORTS or not url.hostname or not topic:
            raise unfit
        levels = topic.split("/")
        if "#" in topic[:-1] or any(len(level) > 1 and {"#", "+"} & set(level) for level in levels):
            raise UserError(f"in the topic {topic!r}, + and # must each be a whole level, and # the last")
        user, password = (each and unquote(each) for each in (url.username, url.password))
        return cls(url.scheme, url.hostname, port, topic, user, password)

    @property
    def filter(self) -> str:
        """What its messages' topics fit. A shared subscription has its group before that."""
        return re.sub(r"^\$(share/[^/]+|queue)/", "", self.topic)

    @property
    def place(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{self.scheme}://{host}:{self.port}"

    @property
    def login(self) -> str:
        """Its place, with any user."""
        return self.place.replace("://", f"://{quote(self.user, safe='')}@") if self.user else self.place

    def __str__(self) -> str:
        """Without the password."""
        return f"{self.login}/{self.topic.replace('%', '%25')}"
