import os
import shutil
import subprocess
import sys
from pathlib import Path

import oddspan
from oddspan.net.keys import make_keys

GREET = """
import asyncio, sys
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.transport import Endpoint

async def main():
    stations = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
    print(Endpoint(Cluster("", stations, Hosts(("127.0.0.1:3",)), keys=sys.argv[1]), "a", 0, {})._greeting)

asyncio.run(main())
"""


def test_the_greeting_follows_the_code_and_not_the_place_where_it_is_installed(tmp_path):
    make_keys(tmp_path / "keys", ["a"])
    copy = shutil.copytree(Path(oddspan.__file__).parent, tmp_path / "src" / "oddspan")

    def greeting(package):
        environment = os.environ | {"PYTHONPATH": str(package.parent)}
        return subprocess.check_output([sys.executable, "-c", GREET, tmp_path / "keys"], env=environment)

    installed = greeting(Path(oddspan.__file__).parent)
    assert greeting(copy) == installed
    with (copy / "log" / "decision.py").open("a") as source:
        source.write("_VERSION += 1\n")
    assert greeting(copy) != installed
