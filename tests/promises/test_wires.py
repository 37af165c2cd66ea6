"""The proxies with which the driver makes partitions."""

import socket
from contextlib import closing

import pytest

from harness.promises.wires import Wires


def test_a_cut_holds_back_one_way_and_loses_nothing():
    with socket.create_server(("127.0.0.1", 0)) as server:
        processes = [{}, {"address": "{}:{}".format(*server.getsockname())}]
        with closing(Wires(processes)) as wires:
            near = socket.create_connection(wires.proxy(0, 1).split(":"))
            with near, server.accept()[0] as far:
                with wires.cut([(0, 1)]):
                    near.sendall(b"there")
                    far.sendall(b"back")
                    assert near.recv(9) == b"back"
                    far.settimeout(0.2)
                    with pytest.raises(TimeoutError):
                        far.recv(9)
                far.settimeout(None)
                assert far.recv(9) == b"there"
