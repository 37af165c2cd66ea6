"""Use a running cluster as its clients would, and write down all that they send and get back.

The record is gzipped JSON Lines, one event a line, in the order of `t` (Unix time on this machine). A round's
content is written once, in a `body` event, and other events name it by its hash. Nothing is judged here: a
follower that is sent a round twice records it twice. This speaks plain HTTP, and imports nothing of oddspan.
"""

import argparse
import asyncio
import gzip
import hashlib
import json
import os
import random
import signal
import time
from contextlib import AsyncExitStack, suppress
from datetime import datetime
from itertools import count
from pathlib import Path

import httpx

from harness.promises.fetcher import Fetcher
from harness.promises.receiver import Receiver
from harness.promises.truth import FILES

SILENCE_S = 5.0
"""docs/interface.md: a stream that is silent for this long is dead."""
STATUS_S = 0.1
PENDING_S = 0.4
OPERATOR_S = 0.2
WATCH_S = 1.0
PATIENCE_S = 0.3
"""An action with a key goes to the next station too when it has had no answer for this long."""
EVENT_FIELDS = "number", "round", "time", "change", "alarm", "comment", "fed"
RISE_FIELDS = *EVENT_FIELDS, "late", "sensors", "reading"
SETTLE_S = 60.0
"""How long, at the end, the stations and followers have to reach the last round that anyone was served."""


def _turns():
    """Numbers for comments. They start at the time, so no later recorder of one log repeats them."""
    return count(time.time_ns() // 10**6)


class Recorder:
    def __init__(self, urls, out, http):
        self.urls, self.out, self.http = urls, out, http
        self.hashes = {}
        self.newest = -1
        self.followed = {}
        self.acknowledged = set()
        self.last_alarm = None
        self.ending = False
        """Followers drop their habits then, or one that is slower than the rounds would never finish."""

    def log(self, kind, **fields):
        self.out.write(json.dumps({"kind": kind, "t": time.time(), **fields}) + "\n")

    def name(self, round):
        """The round's number, and a hash of its content."""
        text = json.dumps(round, sort_keys=True)
        if text not in self.hashes:
            self.hashes[text] = hashlib.sha256(text.encode()).hexdigest()[:16]
            self.log("body", hash=self.hashes[text], body=round)
        if "digest" in round and not round.get("fed"):
            self.newest = max(self.newest, round["round"])
        return round["round"], self.hashes[text]

    async def ask(self, station, path, body=None, key=None):
        """Returns the fields that every request's event has, and the answer if it was a 200."""
        fields = {"station": station, "sent": time.time(), "code": None}
        try:
            answer = await self.http.request(
                "POST" if body else "GET",
                self.urls[station] + path,
                json=body,
                headers={"Idempotency-Key": key} if key else None,
            )
        except httpx.TransportError:
            return fields, None
        return fields | {"code": answer.status_code}, answer.json() if answer.status_code == 200 else None

    async def follow(self, client):
        """Of ten followers, one is slow, one stops reading for a while, and two keep changing station."""
        dice = random.Random(client)
        habit = {0: "slow", 1: "stalling", 2: "restless", 3: "restless"}.get(client % 10, "prompt")
        self.log("follower", client=client, habit=habit)
        self.followed[client], station = -1, client % len(self.urls)
        while True:
            with suppress(httpx.TransportError):
                await self.follow_one(client, habit, station, dice)
            station = (station + 1) % len(self.urls)
            await asyncio.sleep(0.1)

    async def follow_one(self, client, habit, station, dice):
        last, url, headers = self.followed[client], self.urls[station] + "/api/stream", {}
        if last >= 0 and client % 2:
            url += f"?after={last}"
        elif last >= 0:
            headers["Last-Event-ID"] = str(last)
        async with self.http.stream("GET", url, headers=headers) as stream:
            self.log("open", client=client, station=station, after=last, code=stream.status_code)
            event_id = None
            async for line in stream.aiter_lines():
                if line.startswith("id: "):
                    event_id = int(line[4:])
                elif line == ": not saving":
                    return
                elif line.startswith("data: "):
                    number, content = self.name(json.loads(line[6:]))
                    self.log("event", client=client, station=station, id=event_id, round=number, hash=content)
                    self.followed[client] = event_id
                    if habit == "restless" and dice.random() < 0.5:
                        return
                    if habit == "slow" and not self.ending:
                        await asyncio.sleep(dice.uniform(0, 2))
                    if habit == "stalling" and not self.ending and dice.random() < 0.1:
                        await asyncio.sleep(20)

    async def read_page(self, station, after, limit):
        query = f"limit={limit}" + (f"&after={after}" if after >= 0 else "")
        fields, page = await self.ask(station, f"/api/rounds?{query}")
        rounds = [self.name(round) for round in page or ()]
        self.log("page", **fields, after=after, limit=limit, rounds=rounds)
        return None if page is None else rounds

    async def read(self, station):
        """Mostly about the newest rounds, which are the ones that a station on an old disk lacks."""
        dice = random.Random(station)
        while True:
            await self.read_page(station, max(-1, self.newest - dice.randint(0, 3)), dice.choice((2, 100)))
            number = dice.choice((self.newest, self.newest + 1, dice.randint(0, max(0, self.newest))))
            fields, round = await self.ask(station, f"/api/rounds/{max(0, number)}")
            self.log("single", **fields, asked=max(0, number), rounds=[self.name(round)] if round else [])
            if dice.random() < 0.2:
                await self.read_page(station, dice.randint(-1, self.newest), 10)
            await asyncio.sleep(STATUS_S)

    async def read_pending(self, station):
        """Apart from `read`, which a lone station keeps waiting for most of the time."""
        while True:
            fields, pending = await self.ask(station, "/api/pending")
            self.log("pending", **fields, rounds=[self.name(round) for round in pending or ()])
            await asyncio.sleep(PENDING_S)

    async def poll(self, station):
        while True:
            fields, status = await self.ask(station, "/api/status")
            self.log("status", **fields, status=status)
            await asyncio.sleep(STATUS_S)

    async def operate(self, station):
        """Acknowledges without pause, the same alarm again if none is new. This also times saving."""
        listed = None
        for turn in _turns():
            await asyncio.sleep(OPERATOR_S)
            if not listed or not listed["alarms"]:
                _, listed = await self.ask(station, "/api/alarms")
                continue
            alarm = min(listed["alarms"], key=lambda alarm: (bool(alarm["acknowledged"]), not alarm["place"]))
            sensor = alarm["place"] and alarm["place"]["name"]
            request = {"alarms": [alarm["id"]], "operator": "recorder", "comment": f"{station}-{turn}"}
            named = {"alarm": alarm["id"], "comment": request["comment"]}
            self.log("act", **named)
            fields, answer = await self.ask(station, "/api/alarms/acknowledge", request)
            self.log("ack", **fields, **named, sensor=sensor, notes=answer and answer["notes"])
            if answer and sensor:
                self.acknowledged.add(sensor)
            self.last_alarm, listed = alarm["id"], answer or listed

    async def insist(self, station):
        """Sends each action under one key to station after station until it is answered, and once more."""
        async with asyncio.TaskGroup() as group:
            for turn in _turns():
                await asyncio.sleep(OPERATOR_S)
                if not (alarm := self.last_alarm):
                    continue
                comment, sent = f"keyed-{station}-{turn}", time.time()
                answered = asyncio.get_running_loop().create_future()
                self.log("act", alarm=alarm, comment=comment)
                for target in count(station):
                    group.create_task(self.repeat(target % len(self.urls), alarm, comment, answered))
                    if answered.done():
                        break
                    await asyncio.wait([answered], timeout=PATIENCE_S)
                if answered.result() == 200:
                    self.log("insisted", sent=sent, comment=comment, tries=target - station + 1)

    async def repeat(self, station, alarm, comment, answered):
        request = {"alarms": [alarm], "operator": "recorder", "comment": comment}
        fields, _ = await self.ask(station, "/api/alarms/acknowledge", request, key=comment)
        self.log("try", **fields, comment=comment)
        if fields["code"] in (200, 409) and not answered.done():
            answered.set_result(fields["code"])

    async def read_events(self, station, after, audit=False):
        """Returns how many came, or None if the station gave no page."""
        fields, page = await self.ask(station, f"/api/events?after={after}&limit=1000")
        events = [
            {key: event.get(key) for key in (RISE_FIELDS if event["change"] == "raised" else EVENT_FIELDS)}
            for event in page or ()
        ]
        self.log("events", **fields, after=after, audit=audit, events=events)
        return None if page is None else len(page)

    async def tail(self, station):
        after = 0
        while True:
            await asyncio.sleep(WATCH_S)
            after += await self.read_events(station, after) or 0

    async def audit_events(self, station):
        after, until_s = 0, time.time() + SETTLE_S
        while (came := await self.read_events(station, after, audit=True)) != 0 and time.time() < until_s:
            after += came or 0
            await asyncio.sleep(STATUS_S)

    async def read_revisions(self, station, audit=False):
        """An audit also reads their files."""
        fields, listed = await self.ask(station, "/api/revisions")
        revisions = [{key: each[key] for key in ("revision", "round", "comment")} for each in listed or ()]
        for each in revisions if audit else ():
            url = f"{self.urls[station]}/api/revisions/{each['revision']}"
            each["files"] = {}
            for name in FILES:
                with suppress(httpx.TransportError):
                    answer = await self.http.get(f"{url}/{name}")
                    each["files"][name] = hashlib.sha256(answer.content).hexdigest()
        self.log("revisions", **fields, audit=audit, revisions=revisions)

    async def watch(self, station):
        """Reads all alarms and the radio's figures, resets some alarms, and now and then shelves one."""
        dice = random.Random(station)
        for turn in _turns():
            await asyncio.sleep(WATCH_S)
            await self.read_revisions(station)
            fields, health = await self.ask(station, "/api/health")
            # The last share still changes as hosts report.
            self.log("health", **fields, shares=health["recent_shares"][-3:-1] if health else [])
            fields, listed = await self.ask(station, "/api/alarms?limit=1000")
            self.log("alarms", **fields, **(_in_brief(listed) if listed else {"round": None}))
            outliers = [each for each in listed["alarms"] if each["kind"] == "outlier"] if listed else []
            chosen = [each for each in outliers if dice.random() < (0.1 if each["resettable"] else 0.005)]
            for place, each in enumerate(chosen[:3]):
                await self.reset(station, each["id"], f"reset-{station}-{turn}-{place}", listed["round"])
            if listed and listed["alarms"] and dice.random() < 0.1:
                alarm, rounds = dice.choice(listed["alarms"])["id"], dice.randint(1, 5)
                await self.shelve(station, alarm, f"shelf-{station}-{turn}", rounds)

    async def reset(self, station, alarm, comment, seen):
        named = {"alarm": alarm, "comment": comment, "round": seen}
        self.log("resetting", **named)
        request = {"alarms": [alarm], "comment": comment, "round": seen}
        fields, answer = await self.ask(station, "/api/alarms/reset", request)
        self.log("reset", **fields, **named, notes=answer and answer["notes"])

    async def read_late(self, station):
        verdicts = []
        while page := (await self.ask(station, f"/api/late?after={len(verdicts) - 1}"))[1]:
            verdicts += page
        self.log("late", station=station, verdicts=verdicts)

    async def read_fed(self, station, since_ms, audit=False):
        """Returns from when to read on, or None if the station gave no page."""
        fields, page = await self.ask(station, f"/api/fed?since_ms={since_ms}&limit=1000")
        self.log("fed", **fields, audit=audit, rounds=[self.name(round) for round in page or ()])
        if page:
            return int(1000 * datetime.fromisoformat(page[-1]["time"]).timestamp()) + 1
        return None if page is None else since_ms

    async def tail_fed(self, station):
        since_ms = 0
        while True:
            await asyncio.sleep(WATCH_S)
            since_ms = await self.read_fed(station, since_ms) or since_ms

    async def audit_fed(self, station):
        since_ms, until_s = 0, time.time() + SETTLE_S
        while (then_ms := await self.read_fed(station, since_ms, True)) != since_ms and time.time() < until_s:
            since_ms = then_ms or since_ms
        _, rows = await self.ask(station, "/api/archive?channel=pier")
        self.log("archive", station=station, rows=rows)

    async def shelve(self, station, alarm, comment, rounds):
        """Returns whether that was confirmed."""
        if not (site := (await self.ask(station, "/api/site"))[1]):
            return False
        request = {"alarms": [alarm], "comment": comment, "seconds": (rounds - 0.5) * site["round_seconds"]}
        self.log("shelving", alarm=alarm, comment=comment, seconds=request["seconds"])
        fields, _ = await self.ask(station, "/api/alarms/shelve", request)
        self.log("shelved", **fields, comment=comment)
        return fields["code"] == 200

    async def drain(self, receiver, until_s):
        """Deliveries come in order, so all are in once that of one last action is.

        The operators can outrun the dawdling receiver, so a backlog is waited for as long as it shrinks.
        """
        last, came = None, len(receiver.comments)
        for turn in _turns():
            if came < len(receiver.comments):
                came, until_s = len(receiver.comments), time.time() + SETTLE_S
            if not self.last_alarm or last in receiver.comments or time.time() > until_s:
                return
            station = turn % len(self.urls)
            if not last and await self.shelve(station, self.last_alarm, f"last-{turn}", 1):
                last = f"last-{turn}"
            elif not last and (listed := (await self.ask(station, "/api/alarms"))[1]) and listed["alarms"]:
                self.last_alarm = listed["alarms"][0]["id"]  # One that has been reset cannot be shelved.
            await asyncio.sleep(0.1)

    async def audit(self, station, last, until_s):
        """Reads one station's whole log, and the alarms whose acknowledgement was confirmed."""
        after, listed, alarms = -1, None, {}
        while (after < last or listed is None) and time.time() < until_s:
            if page := await self.read_page(station, after, 1000):
                after = page[-1][0]
            else:
                await asyncio.sleep(0.5)
            _, listed = await self.ask(station, "/api/alarms")
        for sensor in sorted(self.acknowledged) if listed else ():
            path = "/api/sensor?" + str(httpx.QueryParams(name=sensor))
            while not (history := (await self.ask(station, path))[1]) and time.time() < until_s:
                await asyncio.sleep(0.5)
            alarms[sensor] = history and {alarm["id"]: _acknowledgement(alarm) for alarm in history["alarms"]}
        await self.read_revisions(station, audit=True)
        await self.read_late(station)
        self.log("audit", station=station, last=after, notes=listed and listed["notes"], alarms=alarms)


def _acknowledgement(alarm):
    """One that came before the alarm was raised again is only among its actions."""
    earlier = (action for action in alarm["actions"] if action["change"] == "acknowledged")
    return alarm["acknowledged"] or next(earlier, None)


def _in_brief(listed):
    """Of the mesh's alarms."""
    alarms = [each for each in listed["alarms"] if not each.get("fed")]
    return {
        "round": listed["round"],
        "notes": listed["notes"],
        "whole": len(listed["alarms"]) == sum(listed["counts"].values()),
        "states": {alarm["id"]: alarm["state"] for alarm in alarms},
        "resettable": [alarm["id"] for alarm in alarms if alarm["resettable"]],
        "shelves": {alarm["id"]: alarm["shelved"] for alarm in alarms if alarm["shelved"]},
    }


async def record(urls, path, clients, seconds, token=None, webhook=None, fed=False):
    """Records for `seconds`, or until SIGTERM, and then audits every station."""
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    http = httpx.AsyncClient(
        headers={"Authorization": f"Bearer {token}"} if token else {},
        timeout=SILENCE_S,
        limits=httpx.Limits(max_connections=None),
        trust_env=False,
    )
    with gzip.open(path, "wt", compresslevel=3) as out:
        recorder, stations = Recorder(urls, out, http), range(len(urls))
        recorder.log("start", stations=len(urls), clients=clients, webhook=bool(webhook))
        async with http, AsyncExitStack() as stack, asyncio.TaskGroup() as group:
            receiver = webhook and await stack.enter_async_context(Receiver(recorder.log).listening(webhook))
            followers = [group.create_task(recorder.follow(client)) for client in range(clients)]
            readers = recorder.read, recorder.read_pending, recorder.poll, recorder.tail
            jobs = *readers, recorder.operate, recorder.insist, recorder.watch, *[recorder.tail_fed] * fed
            others = [group.create_task(job(station)) for job in jobs for station in stations]
            others.append(group.create_task((fetcher := Fetcher(recorder)).run()))
            with suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), seconds)
            await _end(others)
            recorder.ending = True
            last, until_s = recorder.newest, time.time() + SETTLE_S
            recorder.log("stop", last=last)
            await asyncio.gather(*(recorder.audit_fed(station) for station in stations if fed))
            await asyncio.gather(*(recorder.audit(station, last, until_s) for station in stations))
            while min(recorder.followed.values(), default=last) < last and time.time() < until_s:
                await asyncio.sleep(0.1)
            await _end(followers)
            if receiver:
                await recorder.drain(receiver, until_s)
            # A follower learns of the last action a moment after it is confirmed.
            await asyncio.sleep(WATCH_S)
            await asyncio.gather(*(recorder.audit_events(station) for station in stations))
            await asyncio.gather(*(fetcher.audit(station, time.time() + SETTLE_S) for station in stations))
        recorder.log("end")


async def _end(tasks):
    # The HTTP library may turn a cancellation into a timeout, so one is not always enough.
    while tasks := [task for task in tasks if task.cancel()]:
        await asyncio.wait(tasks, timeout=0.1)


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="A token is read from ODDSPAN_TOKEN.")
    parser.add_argument("urls", nargs="+", metavar="URL", help="every station's HTTP address")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--clients", type=int, default=50, help="followers of the stream")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument(
        "--webhook", metavar="IP:PORT", help="listen here; the cluster's webhook must name it"
    )
    parser.add_argument("--fed", action="store_true", help="the site has the driver's fed channel")
    options = parser.parse_args()
    urls = [url.rstrip("/") for url in options.urls]
    token = os.environ.get("ODDSPAN_TOKEN")
    asyncio.run(
        record(urls, options.out, options.clients, options.seconds, token, options.webhook, options.fed)
    )


if __name__ == "__main__":
    main()
