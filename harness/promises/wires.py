"""Partitions on one machine: each process reaches each station through a proxy of its own, which can be cut.

A cut holds back whatever is sent that way, and a hang-up too, as a network that drops packets does.
"""

import asyncio
import threading
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path


class Wires:
    """`processes` are those of cluster.json, and go by their place in it."""

    def __init__(self, processes):
        self.processes, self.cuts, self.servers = processes, [], []
        self.loop = asyncio.new_event_loop()
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()

    def lay(self, source):
        """Writes a cluster file in which the other stations are proxies, and puts it in that `argv`."""
        argv = self.processes[source]["argv"]
        direct = Path(argv[at := argv.index("--cluster") + 1])
        text = direct.read_text("utf-8")
        for target, each in enumerate(self.processes):
            if each["role"] == "station" and target != source:
                text = text.replace(f'"{each["address"]}"', f'"{self.proxy(source, target)}"')
        own = direct.with_name(f"cluster-{self.processes[source]['name']}.toml")
        own.write_text(text, "utf-8")
        argv[at] = str(own)

    def proxy(self, source, target, port=None):
        """Returns its address."""
        join = partial(self._join, source, target)
        self.servers.append(self._do(asyncio.start_server(join, "127.0.0.1", port)))
        return "{}:{}".format(*self.servers[-1].sockets[0].getsockname())

    @contextmanager
    def cut(self, ways):
        """Each way is (from, to). Cuts may overlap."""
        self.cuts.append(cut := set(ways))
        try:
            yield
        finally:
            self.cuts.remove(cut)

    def close(self):
        self._do(self._hang_up())
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()

    def _do(self, job):
        return asyncio.run_coroutine_threadsafe(job, self.loop).result()

    async def _hang_up(self):
        for server in self.servers:
            server.close()
        for task in (tasks := asyncio.all_tasks() - {asyncio.current_task()}):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _mended(self, *ways):
        while any(cut.intersection(ways) for cut in self.cuts.copy()):
            await asyncio.sleep(0.02)

    async def _join(self, source, target, reader, writer):
        there, back = (source, target), (target, source)
        with suppress(OSError, asyncio.CancelledError):
            await self._mended(there, back)
            far = await asyncio.open_connection(*self.processes[target]["address"].split(":"))
            await asyncio.gather(self._carry(there, reader, far[1]), self._carry(back, far[0], writer))
        writer.close()

    async def _carry(self, way, reader, writer):
        try:
            with suppress(OSError):
                while data := await reader.read(2**16):
                    await self._mended(way)
                    writer.write(data)
                    await writer.drain()
            await self._mended(way)
        finally:
            writer.close()
