"""Alarms at a fake cluster: logs that raise them, and requests that act on them."""

import random

from msgspec import structs

from harness.sites import edit_site
from harness.web.fake import decide
from harness.web.helpers import answered, http, small_site
from oddspan.alarms.notes import Act, encode_note
from oddspan.log.decision import LACKS_REVISION, Withheld, ranges, refused
from oddspan.paging import timekeeper
from oddspan.site.load import load_site
from oddspan.web import service

ALARM = "outlier-4-2"


def states(url):
    return {alarm["id"]: alarm["state"] for alarm in answered(f"{url}/api/alarms")["alarms"]}


def post(url, action, alarm=ALARM, key=None, **more):
    headers = {"Idempotency-Key": key} if key else {}
    return http.post(f"{url}/api/alarms/{action}", json={"alarms": [alarm], **more}, headers=headers)


def set_clock(monkeypatch, unix_s):
    """That of the stations in this process. It stands still there."""
    for module in service, timekeeper:
        monkeypatch.setattr(module, "wall_s", lambda: unix_s)


def mend(cluster):
    cluster.save(times=10)
    post(cluster.urls[0], "reset").raise_for_status()


def busy_log(cluster, seed, rounds):
    """Returns the lists that each sensor was in, round by round."""
    rng, fates, truth = random.Random(seed), ["fine"] * 40, []
    for number in range(rounds):
        start = rng.randrange(40)
        fate = rng.choice(["fine", "threshold", "top", "unreached", "no_reading"])
        stop = min(40, start + rng.choice([1, 3, 30]))
        fates[start:stop] = [fate] * (stop - start)
        having = {
            kind: [s for s in range(40) if fates[s] == kind]
            for kind in ("threshold", "top", "unreached", "no_reading")
        }
        having["top"] += having["threshold"]
        missing = {kind: ranges(having[kind]) for kind in ("unreached", "no_reading")}
        cluster.save(outliers=having["threshold"], top=having["top"], **missing)
        truth.append(having)
        for _ in range(rng.randrange(3)):
            named = tuple(f"outlier-{s}-{number - rng.randrange(5)}" for s in having["threshold"])
            act = Act(rng.randbytes(8), named, "", str(number), rng.choice([None, 0, 2, 20]))
            cluster.save_note(rng.choice([encode_note(act), encode_note(act), b"from a later version"]))
    return truth


def hourly_site(tmp_path):
    folder = small_site(tmp_path).folder
    for old in folder.glob("readings.*"):
        old.unlink()
    names = ",".join(f"S{sensor}" for sensor in range(40))
    rows = (f"2027-03-01T{hour:02}:00:00Z" + ",0" * 40 for hour in range(24))
    (folder / "readings.csv").write_text("\n".join([f"time,{names}", *rows, ""]))
    return load_site(folder)


def history_to_lend(cluster, tmp_path):
    site = cluster.site
    edited = edit_site(site.folder, tmp_path / "edited", toml={"[alarms]": "[alarms]\noff_rounds = 9"})
    files = site.files.replacing({"site.toml": edited / "site.toml"})
    return cluster.history.then(cluster.history.draft(files))


def withheld(site, number, outliers):
    held = Withheld(b"seal", structs.replace(decide(site, number, outliers), revision=1).encode())
    return structs.replace(refused(number, LACKS_REVISION, 40, 2), withheld=held)
