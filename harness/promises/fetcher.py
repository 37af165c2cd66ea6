"""The recorder's operator who takes snapshots and fetches histories, and reads them as they fill."""

import asyncio
import hashlib
import json
import random
import time
from itertools import cycle

import httpx

WISH_ROUNDS = 12
"""This stays within an hour's budget of snapshots."""
READ_S = 0.5
PATHS = {"snapshot": "/api/snapshots", "history": "/api/histories"}


class Fetcher:
    def __init__(self, recorder):
        self.recorder, self.dice, self.hashes = recorder, random.Random(0), set()
        self.states = {}
        """Of all that is known to have been asked for, by its kind, round and sensor."""

    async def run(self):
        due = WISH_ROUNDS // 2
        for station in cycle(range(len(self.recorder.urls))):
            await asyncio.sleep(READ_S)
            if self.recorder.newest >= due and await self.wish(station):
                due = self.recorder.newest + WISH_ROUNDS
            await self.discover(station)
            if unfinished := [key for key, state in self.states.items() if state != "done"]:
                await self.read(station, *self.dice.choice(unfinished))

    async def wish(self, station):
        """The history is that of a sensor that the round lacks or lists. Returns whether it was answered."""
        number = self.recorder.newest - self.dice.randint(0, 4)
        if not (round := (await self.recorder.ask(station, f"/api/rounds/{number}"))[1]):
            return False
        listed = [entry["sensor"] for each in round["channels"].values() for entry in each["top"]]
        wishes = [("history", {"name": self.dice.choice(own)}) for own in (round["unreached"], listed) if own]
        for kind, more in (*wishes, ("snapshot", {})):
            fields, answer = await self.recorder.ask(station, PATHS[kind], {"round": number, **more})
            self.recorder.log("wish", **fields, of=kind, round=number, **more)
            if answer:
                self.states[kind, number, more.get("name")] = None
        return fields["code"] in (200, 409)

    async def discover(self, station):
        """Finds what alarms have asked for, and the wishes that were saved without an answer."""
        for kind, path in PATHS.items():
            for each in (await self.recorder.ask(station, f"{path}?limit=3&offset={self.offset(kind)}"))[
                1
            ] or ():
                self.states.setdefault((kind, each["round"], each.get("sensor")), None)

    def offset(self, kind):
        return self.dice.randint(0, sum(own == kind for own, _, _ in self.states))

    async def read(self, station, kind, number, name, audit=False):
        query = f"?{httpx.QueryParams(name=name, limit=100)}" if name else f"/{number}"
        fields, body = await self.recorder.ask(station, PATHS[kind] + query)
        if name:
            body = next((each for each in body or () if each["round"] == number), None)
        content = body and hashlib.sha256(json.dumps(body).encode()).hexdigest()[:16]
        if body and content not in self.hashes:
            self.hashes.add(content)
            self.recorder.log("fetched", hash=content, body=body)
        self.states[kind, number, name] = body and body["state"]
        self.recorder.log(kind, **fields, hash=content, audit=audit)
        return body

    async def audit(self, station, until_s):
        for key in [*self.states]:
            while not await self.read(station, *key, audit=True) and time.time() < until_s:
                await asyncio.sleep(READ_S)
