"""The cluster's clients. Each writes down what it sent and what it got, and judges nothing."""

import base64
import hashlib
import json
import random
import threading
import time
import zlib
from collections import defaultdict
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx

from harness.audit.site import DATED_S, seconds

LISTS = {"rounds": ("round", -1), "late": ("round", -1), "events": ("number", 0)}
"""The numbered lists, each with the field that counts it and the `after` that gives its start."""
FILES = "site.toml", "sensors.csv", "gateways.csv"


class Record:
    """A line of JSON for each thing that happened. A list's item is written once, and named by its hash."""

    def __init__(self, path):
        self._file, self._lock, self._known = path.open("w", buffering=1), threading.Lock(), set()

    def note(self, what, **fields):
        line = json.dumps({"what": what, "at": time.time(), **fields})
        with self._lock:
            print(line, file=self._file)

    def keep(self, item):
        name = hashlib.sha256(json.dumps(item, sort_keys=True).encode()).hexdigest()[:16]
        if name not in self._known:
            self._known.add(name)
            self.note("item", name=name, item=item)
        return name


class Clients:
    def __init__(self, cluster, record):
        self.cluster, self.record, self.structure = cluster, record, cluster.structure
        self.http = httpx.Client(trust_env=False, timeout=4)
        self.over, self.hands_off, self.busy = threading.Event(), threading.Event(), set()
        self.newest, self.followed, self.delivered = {}, {}, set()
        self._threads, self._sent = [], defaultdict(int)
        self._receiver = ThreadingHTTPServer(("127.0.0.1", cluster.webhook_port), partial(Receiver, self))
        threading.Thread(target=self._receiver.serve_forever, daemon=True).start()

    def start(self):
        """Also after a restore, which makes what the clients have read so far void."""
        self.over.clear()
        self.newest, self.followed = {name: first for name, (_, first) in LISTS.items()}, {}
        jobs = [(self.read, 0.5)] * 4 + [(self.follow, 0.2)] * 3 + [(self.look, 0.5)]
        jobs += [(self.operate, 1.5)] * 2 + [(self.plan_works, 2)] * 4 + [(self.revise, 100)]
        self._threads = [
            threading.Thread(target=self._repeat, args=(number, *job), daemon=True)
            for number, job in enumerate(jobs)
        ]
        for thread in self._threads:
            thread.start()

    def stop(self):
        self.over.set()
        for thread in self._threads:
            thread.join()

    def _repeat(self, client, job, pause_s):
        dice = random.Random(f"{self.structure.seed} {client}")
        while not self.over.wait(dice.uniform(0, 2 * pause_s)):
            job(client, dice)

    def ask(self, station, path, body=None, headers=None, timeout_s=4, **query):
        """What is written down of any request, and the answer's content if it succeeded."""
        seen = {"station": station, "path": path, "sent": time.time(), "status": None}
        try:
            url = f"{self.cluster.urls[station]}/api/{path}"
            options = {"params": query, "json": body, "headers": headers, "timeout": timeout_s}
            answer = self.http.request("POST" if body else "GET", url, **options)
        except httpx.TransportError:
            return seen, None
        seen |= {"status": answer.status_code, "stale": "Oddspan-Stale" in answer.headers}
        if answer.is_success:
            return seen, answer.json()
        return seen | {"detail": answer.text[:300]}, None

    def read(self, client, dice):
        """Mostly asks for the newest item that any station has served, which no other may then deny."""
        station = dice.choice(self.cluster.keepers)
        path = dice.choice([*LISTS, "rounds", "events", *["fed"] * (self.structure.kind == "both")])
        if path == "fed":
            since_ms = int(time.time() - dice.choice((8, 8, 8, 60, 600))) * 1000
            seen, page = self.ask(station, path, since_ms=since_ms, limit=10)
            seen["since"] = since_ms / 1000
        else:
            (key, first), newest = LISTS[path], self.newest[path]
            after = max(first, newest - 1) if dice.random() < 0.8 else dice.randint(first, newest)
            seen, page = self.ask(station, path, limit=20, **({"after": after} if after >= 0 else {}))
            seen["after"] = after
            if page:
                self.newest[path] = max(self.newest[path], page[-1][key])
        self.record.note("page", items=[self.record.keep(each) for each in page or ()], **seen)

    def follow(self, client, dice):
        station, last = dice.choice(self.cluster.keepers), self.followed.get(client)
        url, headers = f"{self.cluster.urls[station]}/api/stream", {"Last-Event-ID": str(last)}
        with (
            suppress(httpx.TransportError),
            self.http.stream("GET", url, headers=None if last is None else headers) as answer,
        ):
            for line in answer.iter_lines():
                if self.over.is_set() or line == ": not saving":
                    return
                if line.startswith("data: "):
                    item = json.loads(line[6:])
                    self.followed[client] = item["round"]
                    self.record.note("streamed", client=client, station=station, item=self.record.keep(item))

    def look(self, client, dice):
        station = dice.choice(self.cluster.keepers)
        seen, status = self.ask(station, "status")
        self.record.note("status", answer=status, **seen)
        seen, pending = self.ask(station, "pending", limit=20)
        self.record.note("pending", items=[self.record.keep(each) for each in pending or ()], **seen)

    def act(self, client, dice, station, path, body, **context):
        """Repeats the request under one key until it is answered, and sometimes once more."""
        self.busy.add(client)
        if not self.hands_off.is_set():
            self._sent[client] += 1
            key, answers = f"client {client}, request {self._sent[client]}", dice.choice((1, 1, 2))
            while answers and not self.over.is_set():
                seen, answer = self.ask(station, path, body | {"comment": key}, {"Idempotency-Key": key})
                self.record.note("action", key=key, body=body, id=(answer or {}).get("id"), **context, **seen)
                answers -= seen["status"] not in (None, 503)
                station = dice.choice(self.cluster.keepers)
                time.sleep(0.2)
        self.busy.discard(client)

    def operate(self, client, dice):
        seen, listed = self.ask(dice.choice(self.cluster.keepers), "alarms", limit=500)
        fields = "id", "kind", "state", "resettable", "escalated", "actions"
        alarms = [{key: each[key] for key in fields} for each in listed["alarms"]] if listed else []
        self.record.note("alarms", items=[self.record.keep(each) for each in alarms], **seen)
        dice.shuffle(alarms)
        for alarm in alarms:
            body = {"alarms": [alarm["id"]], "round": listed["round"], "notes": listed["notes"]}
            if alarm["resettable"] and alarm["kind"] != "drift" and dice.random() < 0.3:
                verb = "reset"
            elif alarm["state"] in ("new", "returned") and dice.random() < 0.3:
                verb = "shelve" if alarm["state"] == "new" and dice.random() < 0.4 else "acknowledge"
            else:
                continue
            if verb == "shelve":
                scale = DATED_S // 5 if self.structure.kind == "dated" else 1
                body["seconds"] = dice.choice((20, 60, 1500)) * scale
            self.over.wait(dice.choice((0, 0, 1, 3, 15)))
            self.act(client, dice, dice.choice(self.cluster.keepers), f"alarms/{verb}", body, saw=alarm)
            return

    def plan_works(self, client, dice):
        """These steady writes also time each failover."""
        keepers, last = self.cluster.keepers, list(self.structure.channel)[99]
        self.act(client, dice, keepers[client % len(keepers)], "works", {"sensors": [last], "seconds": 5})

    def revise(self, client, dice):
        """Two operators revise at once, from the same revision."""
        _, revisions = self.ask(dice.choice(self.cluster.stations), "revisions")
        self.busy.add(client)
        if revisions and not self.hands_off.is_set():
            rivals = [
                threading.Thread(target=self.propose, args=(revisions[-1]["revision"], dice.random()))
                for _ in range(2)
            ]
            for rival in rivals:
                rival.start()
            for rival in rivals:
                rival.join()
        self.busy.discard(client)

    def propose(self, base, seed, stations=None):
        dice, settings = random.Random(seed), self.structure.settings()
        for name in {"hanger", "pier"} & settings["channels"].keys():
            query = {"k": dice.randint(3, 5), "threshold": dice.randint(50, 60), "top": dice.randint(1, 6)}
            settings["channels"][name] |= query
        zeros = {name: dice.randint(-3, 3) for name in ("hanger-120", "hanger-150", "pier-70", "pier-71")}
        folder = self.cluster.folder / "drafts" / str(seed)
        self.structure.write(folder, settings, zeros)
        files = {name: (folder / name).read_text() for name in FILES}
        packed = {
            name: base64.b64encode(zlib.compress(text.encode())).decode() for name, text in files.items()
        }
        body, status = {"folder": "site", "files": packed, "base": base, "comment": str(seed)}, None
        while status in (None, 503) and not self.over.is_set():
            seen, answer = self.ask(
                dice.choice(stations or self.cluster.keepers), "revisions", body, timeout_s=20
            )
            self.record.note("proposal", base=base, files=self.record.keep(files), answer=answer, **seen)
            status = seen["status"]
            time.sleep(0.2)

    def _whole(self, station, path, key="round", **query):
        found = []
        while page := self.cluster.get(station, path, **query):
            found += page
            query["after"] = page[-1][key]
        return found

    def all_alarms(self, station):
        """These change even while no round comes, as shelves end."""
        events = self._whole(station, "events", "number", limit=1000)
        found = {"events": events, "alarms": self.cluster.get(station, "alarms", limit=1000)["alarms"]}
        return {path: [self.record.keep(each) for each in items] for path, items in found.items()}

    def all_readings(self, station):
        """All else that a station serves, by the names of its items."""
        get, found = partial(self.cluster.get, station), defaultdict(list)
        for path in "rounds", "late", "late/values", "values":
            found[path] = self._whole(station, path, limit=1000)
        for path in ("fed", "fed/values") * (self.structure.kind == "both"):
            since_ms = 0
            while page := get(path, limit=1000, since_ms=since_ms):
                found[path] += page
                since_ms = int(seconds(page[-1]["time"]) * 1000) + 1
        found["exceedances"] = get("exceedances", limit=1000)
        found["archive"] = [{"medians": get("archive"), "gaps": get("archive", form="gaps")}]
        for each in get("revisions"):
            url = f"{self.cluster.urls[station]}/api/revisions/{each['revision']}"
            found["revisions"].append({name: self.http.get(f"{url}/{name}").text for name in FILES})
        for name in self.structure.fed[:2]:
            found["trends"].append(
                {"sensor": name, "values": self._whole(station, "sensor/values", name=name)}
            )
        return {path: [self.record.keep(each) for each in items] for path, items in found.items()}


class Receiver(BaseHTTPRequestHandler):
    """It refuses one delivery in forty."""

    def __init__(self, clients, *rest):
        self.clients = clients
        super().__init__(*rest)

    def do_POST(self):
        with suppress(ConnectionError, json.JSONDecodeError):
            data = self.rfile.read(int(self.headers["Content-Length"]))
            body, accepted = json.loads(data), random.random() > 0.025
            fits = self.headers["Idempotency-Key"].strip('"') == hashlib.sha256(data).hexdigest()
            record = self.clients.record
            record.note("delivery", item=record.keep(body), accepted=accepted, key_fits=fits)
            if accepted and body["saved"]:
                self.clients.delivered |= {(x["alarm"], x["change"], x["time"]) for x in body["changes"]}
            self.send_response(200 if accepted else 500)
            self.end_headers()

    def log_message(self, *_):
        pass
