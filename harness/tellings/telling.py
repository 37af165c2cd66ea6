"""One telling of a truth: its loggers, its mesh and its operator, round by round."""

from dataclasses import replace
from math import isnan

import numpy as np
from msgspec import structs

from harness import side_trials
from harness.feeds import append
from harness.tellings.layout import ADDED, DATED_S, LATE_S, MESH_ROUND_S, RETIRED, Layout, headings, iso
from harness.tellings.stage import Stage
from harness.tellings.truth import DAY_S, HANGERS, dice_for
from harness.tellings.ways import MESHES, RESTORES, Script
from harness.web.helpers import http


class Telling:
    def __init__(self, truth, ways, folder):
        self.truth, self.ways, self._folder = truth, frozenset(ways), folder
        self.script, self._dice = Script(truth, ways), dice_for(truth.seed, "telling")
        mesh = next((each for each in MESHES if each in ways), None)
        self._layouts = [(0, Layout(mesh, "tower" if "topic" in ways else None))]
        """Each with the time from which it is in force."""
        self._backed_up = self._wired = None
        """How many layouts the backup has, and the round in which the added gauge was wired."""
        self._is_restored = False
        """And not yet recovered."""
        self._published, self._retired, self._moves_topic = [], set(), False
        self.followed = []
        """One sensor's values, as they were served meanwhile."""
        (folder / "loggers").mkdir()
        self.stage = Stage(self.layout.write(truth, folder / "site"), folder, truth.time_s(0))

    @property
    def layout(self):
        return self._layouts[-1][1]

    def zero_shift(self, round):
        time_s = self.truth.time_s(round)
        return next(layout.zero_shift for since_s, layout in reversed(self._layouts) if since_s <= time_s)

    def play(self, rounds):
        truth, script, stage = self.truth, self.script, self.stage
        for self._round in rounds:
            round, time_s = self._round, truth.time_s(self._round)
            stage.bench.now_s = time_s - truth.round_s // 4
            for happening in script.happenings.get(round, ()):
                getattr(self, f"_{happening}")()
            if self.layout.is_retired:
                self._retired.add(round)
            stage.bench.now_s = time_s + 1
            self._deliver(script.deliveries.get(round, ()))
            if self.layout.mesh and round in script.mesh_rounds:
                self._save_mesh_round()
            is_morning = time_s % DAY_S == DAY_S // 4
            if round in script.feed_steps or (is_morning and round not in script.feed_down):
                stage.feed(LATE_S + 5, medians_first=round - 1 in script.feed_down)
                if is_morning and round >= truth.first and "drift" in truth.traits:
                    stage.settle()
                if "follower" in self.ways and round >= truth.first and self._dice.random() < 0.1:
                    self._follow_values()

    def _follow_values(self):
        """As a client does that asks for the rounds after the last that it has."""
        after = self.followed[-1]["round"] if self.followed else -1
        self.followed += self.stage.get("sensor/values", name=HANGERS[0], after=after)

    def _deliver(self, records):
        for logger, round in records:
            line = self._line(logger, round)
            if logger == "tower" and self.layout.topic:
                self._published.append(line)
                self.stage.bench.hear((self.layout.topic, line))
            else:
                path = self._folder / "loggers" / f"{logger}.csv"
                append(path, line if path.exists() else f"{','.join(headings(logger))}\n{line}")
        if self._moves_topic:
            self._moves_topic = False
            self._revise(topic="tower/moved")

    def _line(self, logger, round):
        """What a gauge logs under a retirement that is given up would rightly be judged."""
        truth = self.truth
        cells = {
            sensor: truth.zeros[sensor] + truth.values[sensor][round] for sensor in truth.loggers[logger]
        }
        cells["warmth"] = truth.celsius[logger][round] if logger in truth.celsius else np.nan
        cells[RETIRED] = 5000 if round in self._retired and "discard" not in self.ways else 2000
        cells[ADDED] = np.nan if self._wired is None or round < self._wired else 5000
        texts = ("" if isnan(cells[each]) else f"{cells[each]:.0f}" for each in headings(logger)[1:])
        return f"{iso(truth.time_s(round))},{','.join(texts)}\n"

    def _save_mesh_round(self):
        """One of its sensors fails now and then."""
        log, values = self.stage.log, np.full(side_trials.PER_SIDE, 600)
        tick = log.tip.rounds
        values[0] += 200 * (tick % 50 > 40)
        is_dated = self.layout.mesh == "dated_mesh"
        live_s = self.stage.bench.now_s - 2 * self.truth.round_s // 3  # The next is nearer to the fed round.
        time_s = DATED_S + MESH_ROUND_S * tick if is_dated else live_s
        log.save(structs.replace(side_trials.verdict(log.site, False, tick, values), time_ms=1000 * time_s))

    def visit(self, round):
        """The operator resets what is over, and acknowledges the rest."""
        url, resets_drift = self.stage.url, self.truth.resets_drift[round]
        for action in "reset", "acknowledge":
            listed = self.stage.get("alarms", limit=1000)
            if action == "reset":
                chosen = [
                    x for x in listed["alarms"] if x["resettable"] and (resets_drift or x["kind"] != "drift")
                ]
            else:
                chosen = [x for x in listed["alarms"] if x["state"] != "standing"]
            if chosen:
                body = {
                    "alarms": [x["id"] for x in chosen],
                    "round": listed["round"],
                    "notes": listed["notes"],
                }
                answer = http.post(f"{url}/api/alarms/{action}", json=body)
                assert answer.is_success, f"{action} is refused: {answer.text}"

    def _revise(self, **changes):
        """Not before the first round, as it would then apply to all records, nor amid a restore."""
        stage, layout = self.stage, replace(self.layout, **changes)
        if stage.bench.saved and layout != self.layout and not self._is_restored:
            self._layouts.append((stage.bench.now_s, layout))
            stage.revise(layout.write(self.truth, self._folder / "site").files, 1000 * stage.bench.now_s)
            if self._backed_up:  # Only a feed that has heard of it can bring it back.
                stage.feed()

    def _rename(self):
        self._revise(suffix="-north")

    def _respell(self):
        self._revise(unit="µm/m")

    def _recalibrate(self):
        self._revise(zero_shift=dice_for(self.truth.seed, "zeros").choice([-1, 1]))

    def _change_top(self):
        self._revise(top=self.layout.top + 1)

    def _wire(self):
        self._wired = self._round

    def _add(self):
        self._revise(is_added=True)

    def _retire(self):
        self._revise(is_retired=True)

    def _put_back(self):
        self._revise(is_retired=False)

    def _topic(self):
        self._moves_topic = True

    def _restart_feed(self):
        self.stage.bench.restart()

    def _restart_station(self):
        self.stage.restart_station()

    def _no_caches(self):
        self.stage.restart_station(keeps_caches=False)

    def _new_spool(self):
        """Not amid a restore, which needs its revisions. The logger that publishes sends its past again."""
        if not self._is_restored:
            self.stage.bench.lose_folder()
            if self._backed_up:
                self.stage.bench.feed.follow(
                    self.stage.bench.history, self.stage.bench.voice, self.stage.bench.now_s
                )
            self.stage.bench.hear(*((self.layout.topic, line) for line in self._published))

    def _back_up(self):
        self.stage.feed()
        self.stage.back_up()
        self._backed_up = len(self._layouts)

    def _restore(self):
        self.stage.restore()
        self.followed.clear()
        self._is_restored = True

    def _recover(self):
        kept, lost = self._layouts[: self._backed_up], self._layouts[self._backed_up :]
        self._layouts, self._backed_up, self._is_restored = [*kept], None, False
        if lost and self.ways & {"keep_newer", "no_keep_newer"}:
            _, last = lost[-1]  # Going back to the old zeros amid a block would rightly leave a gap.
            self._revise(top=9, suffix=last.suffix, unit=last.unit, zero_shift=last.zero_shift)
        newer = self._layouts[len(kept) :] if "keep_newer" in self.ways else []
        self.stage.recover(
            *(f"--{way.replace('_', '-')}" for way in self.ways & RESTORES.keys() - {"restore"})
        )
        self._layouts = kept if "discard" in self.ways else [*kept, *lost, *newer]
