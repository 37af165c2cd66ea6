"""A cluster's keys: one authority, and a certificate from it for each process, bearing that process's name.

    keys/authority.key    signs new certificates; no process needs it
    keys/authority.crt    the one certificate that processes trust
    keys/NAME/            all that one process needs: authority.crt, identity.pem, and a station's token
    keys/revoked          revoked certificates' serial numbers; each process gets a copy, and heeds both

Certificates are valid from 1970 to 9999, so that a machine with a wrong clock stays in its cluster.
"""

import datetime
import os
import secrets
import ssl
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Final

from oddspan.errors import UserError
from oddspan.net.config import Cluster, role_of
from oddspan.runtime.files import write_whole
from oddspan.runtime.threads import Threads

if TYPE_CHECKING:
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

_AUTHORITY: Final = "oddspan cluster authority"
REVOKED: Final = "revoked"
_PRIVATE: Final = 0o600
_WRITERS: Final = 64
"""A key waits for four syncs, and a disk commits those that wait together at once."""


def make_keys(folder: Path, names: Iterable[str]) -> list[str]:
    """Make the keys that `folder` lacks, keep those that it has, and name the processes that got new ones."""
    # Only the command that makes keys pays for importing cryptography.
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.serialization import load_pem_private_key

    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not (folder / "authority.key").exists():
        if any(folder.glob("*/identity.pem")):
            raise UserError(f"{folder} holds keys but not their authority.key, so no more can be made there")
        new = Ed25519PrivateKey.generate()
        write_whole(folder / "token", secrets.token_urlsafe(32).encode(), _PRIVATE)
        write_whole(folder / "authority.crt", _certificate(_AUTHORITY, new, new))
        write_whole(folder / "authority.key", _pem(new), _PRIVATE)
    try:
        authority = load_pem_private_key((folder / "authority.key").read_bytes(), password=None)
    except (ValueError, TypeError):
        authority = None
    if not isinstance(authority, Ed25519PrivateKey):
        raise UserError(f"{folder / 'authority.key'} is not a key made by `oddspan keys`")

    def make(name: str) -> None:
        own = folder / name
        write_whole(own / "authority.crt", (folder / "authority.crt").read_bytes())
        key = Ed25519PrivateKey.generate()
        write_whole(own / "identity.pem", _pem(key) + _certificate(name, key, authority), _PRIVATE)

    def bring_up_to_date(name: str) -> None:
        """A process that is listed again has missed what changed meanwhile."""
        (own := folder / name).mkdir(mode=0o700, exist_ok=True)
        if role_of(name) == "station" and (name in made or (folder / "token").exists()):
            token = (folder / "token").read_bytes()
            if not (own / "token").exists() or (own / "token").read_bytes() != token:
                write_whole(own / "token", token, _PRIVATE)
        if not revoked <= (known := revoked_keys(own)):
            write_whole(own / REVOKED, _listing(revoked | known))

    names, revoked = list(names), revoked_keys(folder)
    made = [name for name in names if not (folder / name / "identity.pem").exists()]
    with Threads("keys", _WRITERS) as pool:
        list(pool.map(bring_up_to_date, names))
        list(pool.map(make, made))
    return made


def revoke_key(folder: Path, name: str, names: Iterable[str]) -> list[str]:
    """Lists a key as revoked, and deletes it. Returns those of `names` that must get the new list."""
    from cryptography import x509

    identity = folder / name / "identity.pem"
    if Path(name).name != name or not identity.exists():
        raise UserError(f"{folder} has no key of {name!r}; revoke keys where they were made")
    try:
        serial = x509.load_pem_x509_certificate(identity.read_bytes()).serial_number
    except ValueError:
        raise UserError(f"{identity} is damaged; put back a copy of it, to say which key is meant") from None
    listed = _listing(revoked_keys(folder) | {serial})
    # A gateway's only peers are the stations.
    told = [each for each in names if role_of(name) != "gateway" or role_of(each) == "station"]
    for place in folder, *(folder / each for each in told):
        if place.exists():
            write_whole(place / REVOKED, listed)
    identity.unlink()
    return told


def revoked_keys(folder: Path) -> set[int]:
    try:
        return {int(line, 16) for line in (folder / REVOKED).read_bytes().split()}
    except FileNotFoundError:
        return set()
    except (OSError, ValueError):
        raise UserError(
            f"cannot read {folder / REVOKED}; copy it again from where the keys were made"
        ) from None


def _listing(serials: set[int]) -> bytes:
    return "".join(f"{each:x}\n" for each in sorted(serials)).encode()


def _pem(key: "Ed25519PrivateKey") -> bytes:
    from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())


def _certificate(name: str, key: "Ed25519PrivateKey", authority: "Ed25519PrivateKey") -> bytes:
    from cryptography import x509
    from cryptography.hazmat.primitives.serialization import Encoding

    def subject(text: str) -> x509.Name:
        return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, text)])

    signs = key is authority
    usage = x509.KeyUsage(
        digital_signature=not signs,
        key_cert_sign=signs,
        crl_sign=signs,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.public_key())
    builder = (
        x509.CertificateBuilder()
        .subject_name(subject(name))
        .issuer_name(subject(_AUTHORITY))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(datetime.datetime(1970, 1, 1))
        .not_valid_after(datetime.datetime(9999, 12, 31, 23, 59, 59))
        .add_extension(x509.BasicConstraints(ca=signs, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(issuer, critical=False)
    )
    return builder.sign(authority, None).public_bytes(Encoding.PEM)


def tls_context(folder: Path, name: str, *, server: bool) -> ssl.SSLContext:
    """Shows `name`'s certificate, and accepts only peers that have one from the same authority."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # A certificate names a process, not a machine. The transport checks that name.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.set_alpn_protocols(["oddspan"])  # Or protocol 3 would expect the greeting of protocol 2.
    if server:
        context.num_tickets = 0
    try:
        context.load_verify_locations(folder / name / "authority.crt")
        context.load_cert_chain(folder / name / "identity.pem")
    except OSError as error:
        cause = "the files are damaged" if isinstance(error, ssl.SSLError) else os.strerror(error.errno or 0)
        raise UserError(f"cannot load the keys in {folder / name}: {cause}; see `oddspan keys`") from None
    return context


def token_for(cluster: Cluster, name: str) -> str:
    """The cluster's own token, as this station has it."""
    return Path(cluster.keys, name, "token").read_text(errors="replace").strip()
