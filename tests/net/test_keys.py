"""The cluster's certificates, as TLS libraries see them."""

import ssl
from contextlib import suppress
from unittest.mock import patch

import pytest
from cryptography import x509

from oddspan.net.admission import Admission
from oddspan.net.config import Cluster, Station
from oddspan.net.keys import make_keys, revoke_key, revoked_keys, tls_context


def shake_hands(folder, client, server, flags=0):
    """Returns the names that the two saw."""
    there, back, ends = ssl.MemoryBIO(), ssl.MemoryBIO(), []
    for name, incoming, outgoing in (client, back, there), (server, there, back):
        context = tls_context(folder, name, server=name == server)
        context.verify_flags |= flags
        ends.append(context.wrap_bio(incoming, outgoing, server_side=name == server))
    for end in ends * 3:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return [end.getpeercert()["subject"][0][0][1] for end in ends]


def test_new_certificates_pass_the_strict_checks_of_rfc_5280(tmp_path):
    make_keys(tmp_path, ["a", "host-0"])
    assert shake_hands(tmp_path, "host-0", "a", ssl.VERIFY_X509_STRICT) == ["a", "host-0"]


@pytest.mark.parametrize(("client", "server"), [("a", "b"), ("a", "c"), ("c", "a")])
def test_keys_of_earlier_releases_work_with_each_other_and_with_keys_that_are_added(tmp_path, client, server):
    add = x509.CertificateBuilder.add_extension

    def only_basic_constraints(builder, extension, critical):
        return add(builder, extension, critical) if isinstance(extension, x509.BasicConstraints) else builder

    with patch.object(x509.CertificateBuilder, "add_extension", only_basic_constraints):
        make_keys(tmp_path, "ab")
    assert make_keys(tmp_path, "abc") == ["c"]
    assert shake_hands(tmp_path, client, server) == [server, client]


def test_a_station_that_is_listed_again_gets_the_revocations_and_the_token_that_it_has_missed(tmp_path):
    make_keys(tmp_path, [*"abc", "gateway_0"])
    revoke_key(tmp_path, "gateway_0", "ab")
    (tmp_path / "token").write_text("the new token")
    assert make_keys(tmp_path, "abc") == []
    assert revoked_keys(tmp_path / "c") == revoked_keys(tmp_path) != set()
    assert (tmp_path / "c" / "token").read_text() == "the new token"


def test_a_list_of_revoked_keys_counts_beside_a_process_s_own_folder_too(tmp_path):
    (tmp_path / "revoked").write_text("7\n")
    cluster = Cluster("site", (Station("a", "a:1"), Station("b", "b:1")), gateways=1, keys=str(tmp_path))
    assert Admission(cluster, "a", 0).objection("b", 7) == "has a key that is revoked"
