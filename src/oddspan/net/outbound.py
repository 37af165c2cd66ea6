"""How this program's own HTTP requests leave the machine."""

import ipaddress
import ssl
from typing import Final, TypedDict
from urllib.request import getproxies, proxy_bypass

import httpx

UNUSABLE: Final = "SSL_CERT_FILE or a proxy in the environment cannot be used"
"""What an OSError or a ValueError means when a client is made."""


class HttpRoute(TypedDict):
    """Arguments of an httpx client."""

    trust_env: bool
    proxy: httpx.Proxy | None
    verify: ssl.SSLContext | bool


def route_to(url: httpx.URL) -> HttpRoute:
    """Plain HTTP has no use for certificates."""
    verify = url.scheme == "https" and httpx.create_ssl_context()
    return HttpRoute(trust_env=False, proxy=_proxy_for(url), verify=verify)


def _proxy_for(url: httpx.URL) -> httpx.Proxy | None:
    """A proxy cannot reach this machine's loopback. httpx's own choice fails on IPv6 in NO_PROXY."""
    proxies = getproxies()
    proxy = proxies.get(url.scheme) or proxies.get("all")
    if not proxy or is_loopback(url.host) or proxy_bypass(url.host) or proxy_bypass(url.netloc.decode()):
        return None
    try:
        return httpx.Proxy(proxy if "://" in proxy else f"http://{proxy}")
    except httpx.InvalidURL as error:
        raise ValueError(error) from None


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
