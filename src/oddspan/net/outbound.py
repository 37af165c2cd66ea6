"""How this program's own HTTP requests leave the machine."""

import ipaddress
import ssl
from typing import Final, TypedDict

import httpx

UNUSABLE: Final = "SSL_CERT_FILE or a proxy in the environment cannot be used"
"""What an OSError or a ValueError means when a client is made."""


class Route(TypedDict):
    """Arguments of an httpx client."""

    trust_env: bool
    verify: ssl.SSLContext | bool


def route_to(url: httpx.URL) -> Route:
    """A proxy cannot reach this machine's loopback, and plain HTTP has no use for certificates."""
    return Route(
        trust_env=not is_loopback(url.host), verify=url.scheme == "https" and httpx.create_ssl_context()
    )


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
