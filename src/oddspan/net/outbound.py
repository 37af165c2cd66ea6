"""How this program's own HTTP requests leave the machine."""

import ipaddress
import os
import ssl
from contextlib import suppress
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
    return HttpRoute(trust_env=False, proxy=_proxy_for(url), verify=url.scheme == "https" and _authorities())


def _authorities() -> ssl.SSLContext:
    """Those that the environment names, or else httpx's and the system's, where a company puts its own."""
    context = httpx.create_ssl_context()
    if not (os.environ.get("SSL_CERT_FILE") or os.environ.get("SSL_CERT_DIR")):
        context.load_default_certs()
    return context


def _proxy_for(url: httpx.URL) -> httpx.Proxy | None:
    """A proxy cannot reach this machine's loopback. httpx's own choice fails on IPv6 in NO_PROXY."""
    proxies = getproxies()
    proxy = proxies.get(url.scheme) or proxies.get("all")
    if not proxy or is_loopback(url.host) or proxy_bypass(url.host) or proxy_bypass(url.netloc.decode()):
        return None
    if any(_is_within(url.host, each) for each in proxies.get("no", "").split(",")):
        return None
    try:
        return httpx.Proxy(proxy if "://" in proxy else f"http://{proxy}")
    except httpx.InvalidURL as error:
        raise ValueError(error) from None


def _is_within(host: str, network: str) -> bool:
    """urllib passes over a range in NO_PROXY, such as 10.0.0.0/8."""
    with suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(network.strip(), strict=False)
    return False


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
