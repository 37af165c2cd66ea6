"""A password goes only to the broker for which it was given."""

import socket

import pytest

from harness.feeds import wired_site
from harness.processes import until
from oddspan.errors import UserError
from oddspan.feed.passwords import Passwords
from oddspan.feed.sources import FeedOptions
from oddspan.settings.brokers import Broker
from oddspan.settings.schema import Declaration

CLOUD, CABINET = "mqtts://pier%40cloud@cloud/up/#", "mqtt://monitor@cabinet/telegraf/#"


@pytest.fixture
def file(tmp_path):
    (tmp_path / "password").write_text("secret\n")
    return tmp_path / "password"


def test_one_password_for_two_brokers_is_refused(file):
    with pytest.raises(UserError, match="each need their own; give it a line for each login") as refusal:
        FeedOptions((CLOUD,), password_file=file).check([Declaration("own", topic=CABINET)])
    assert "secret" not in str(refusal.value)


@pytest.mark.parametrize(("encoding", "end"), [("utf-8", "\n"), ("utf-8-sig", "\r\n")])
def test_each_login_gets_the_password_of_its_own_line(file, encoding, end):
    lines = "mqtts://pier@cloud@CLOUD a key", "", "mqtt://monitor@cabinet:1883/\tp@ss"
    file.write_bytes(end.join(lines).encode(encoding))
    others = CLOUD.replace("mqtts", "mqtt"), CABINET.replace("monitor", "guest")
    brokers = [*map(Broker.at, (CLOUD, CABINET, *others))]
    assert [*map(Passwords(file, brokers).of, brokers)] == ["a key", "p@ss", None, None]


def test_a_line_without_a_login_is_refused_but_not_shown(file):
    file.write_text("mqtt://monitor@cabinet p@ss\nsecret words\n")
    with pytest.raises(UserError, match="line 2, must be") as refusal:
        Passwords(file, [])
    assert "secret" not in str(refusal.value)


def test_up_hands_a_password_in_a_url_to_no_declared_broker(tmp_path):
    options, written = FeedOptions((CLOUD.replace("@", ":key@"),)), tmp_path / "written"
    options.arguments(written, [Declaration("own", topic=CABINET)])
    brokers = [*map(Broker.at, (CLOUD, CABINET))]
    assert [*map(Passwords(written, brokers).of, brokers)] == ["key", None]


def test_a_revision_that_gives_another_broker_a_user_does_not_send_it_the_password(begin, file, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as own, socket.create_server(("127.0.0.1", 0)) as other:
        source = f'[sources.other]\ntopic = "mqtt://{{}}127.0.0.1:{other.getsockname()[1]}/a"'
        url = f"mqtt://pier@127.0.0.1:{own.getsockname()[1]}/a"
        bench, _ = begin(url, more=source.format(""), password_file=file)
        bench.revise(wired_site(tmp_path / "revised", more=source.format("guest@")))
        bench.run()

        def login(server, user):
            with server.accept()[0] as line:
                return user in (request := line.recv(1000)) and request

        assert b"secret" in until(lambda: login(own, b"pier"))
        assert b"secret" not in until(lambda: login(other, b"guest"))


@pytest.mark.parametrize("order", [1, -1])
def test_up_keeps_a_password_that_only_one_address_of_a_login_has(tmp_path, order):
    urls = CLOUD.replace("@", ":key@"), CLOUD.replace("up/", "air/")
    FeedOptions(urls[::order]).arguments(written := tmp_path / "written", [])
    brokers = [Broker.at(CLOUD), Broker.at(urls[1])]
    assert [*map(Passwords(written, brokers).of, brokers)] == ["key", "key"]
