"""The ways of telling a truth, and when a seed has each of them happen."""

from collections import defaultdict

import numpy as np

from harness.tellings.truth import CABLES, LIMITS, dice_for

LATE = {
    "late": "a logger's link is down for a while, and its records follow",
    "shuffled": "records come in any order, and some come twice",
    "from_before": "the oldest records come only after the first round",
}
MESHES = {
    "live_mesh": "a mesh beside the feed has rounds of the same times",
    "dated_mesh": "it plays last year's download",
    "dying_mesh": "it stops for good",
    "dead_mesh": "it never makes a round",
}
RESTORES = {
    "restore": "the stations go back to a backup",
    "discard": "that loses a revision, which `recover-revisions --discard` gives up",
    "keep_newer": "the revision is recovered, and one from after the restore stays in force",
    "no_keep_newer": "it is recovered, and displaces the one from after the restore",
}
REVISIONS = {
    "rename": "the channels get other names",
    "respell": "their unit is spelt otherwise",
    "recalibrate": "every zero moves by one step",
    "add": "a gauge is added whose held readings stand out",
    "retire": "a gauge is retired, logs nonsense, and is put back",
    "topic": "a logger publishes its records, and its topic changes while some are queued",
}
WAYS = {
    **LATE,
    "backlog": "the feed starts late, or is down for a while",
    "leap": "it comes back as an overload begins, and passes over the rounds that have waited",
    **MESHES,
    "restart": "the feed and the station restart",
    "no_caches": "the station restarts without the files that it has derived",
    "new_spool": "the feed's folder is lost",
    **RESTORES,
    **REVISIONS,
    "follower": "a client pages through a sensor's values as they come",
    "small_bounds": "each bound of the code is so small that this site passes it",
    "small_spool": "the feed keeps the readings of only a few rounds, so this goes with no restore",
}
CATCH_UP_ROUNDS = 10
"""Every telling is plain for so long before a visit, so that the operator finds the same at each."""
STEP_SHARE = 0.2
"""A step in every round would take most of the trial's time."""


def drawn_ways(dice):
    """Those of a group exclude each other."""
    groups = [*MESHES], [*RESTORES, "small_spool"]
    single = [way for way in WAYS if not any(way in each for each in groups) and dice.random() < 0.25]
    return {*single, *(dice.choice(each) for each in groups if dice.random() < 0.6)}


class Script:
    """By round, what happens before it and whose records come in it."""

    def __init__(self, truth, ways):
        self._truth = truth
        self.happenings = defaultdict(list)
        """The names of a `Telling`'s methods."""
        self.feed_down, self.mesh_rounds = set(), range(truth.first, truth.rounds)
        self._steps, self.first_timely, self.restored = set(), 0, None
        self._comes = {
            (logger, round): [round]
            for round in range(truth.rounds)
            for logger, is_on in truth.is_on.items()
            if is_on[round]
        }
        for way in (each for each in WAYS if each in ways):
            self._draw(way, dice_for(truth.seed, way))
        dice = dice_for(truth.seed, "steps")
        steps = {*(x for x in range(truth.first, truth.rounds) if dice.random() < STEP_SHARE)}
        steps |= {visit - before for visit in truth.visits for before in (1, CATCH_UP_ROUNDS)}
        steps |= {x + 1 for x in self.feed_down} | self._steps
        self.feed_steps = steps - self.feed_down
        """The rounds in which the feed takes what has come. In the sound weeks it does so each morning."""
        self.deliveries = defaultdict(list)
        """The logger and the round of each record."""
        for record, rounds in self._comes.items():
            for round in rounds:
                self.deliveries[round].append(record)

    def _spell(self, dice, *lengths):
        return self._truth.spell(dice, *lengths, calm=CATCH_UP_ROUNDS)

    def _visit_after(self, spell):
        return min(each for each in self._truth.visits if each > spell.start)

    def _delay(self, loggers, rounds, until):
        for record in ((logger, round) for round in rounds for logger in loggers):
            if record in self._comes:
                self._comes[record] = [max(each, self._comes[record][0]) for each in until(record[1])]

    def _block_start(self, dice):
        """Within a block, a revision would rightly leave a gap."""
        truth = self._truth
        return truth.first + truth.block_rounds * dice.randrange(1, 216 // truth.block_rounds)

    def _draw(self, way, dice):
        truth, happenings = self._truth, self.happenings
        opening = range(dice.randrange(truth.first + 2, truth.visits[0] - 2 * CATCH_UP_ROUNDS))
        if way == "late":
            for _ in range(dice.randint(1, 4)):
                spell = truth.spell_amid_events(dice, 3, 12, 40, 150, calm=CATCH_UP_ROUNDS)
                comes = min(spell.stop + dice.choice([0, 2, 8]), self._visit_after(spell) - CATCH_UP_ROUNDS)
                loggers = dice.choice([["pier"], ["tower"], truth.loggers])
                self._delay(loggers, spell, lambda _, comes=comes: [comes])
                self._steps.add(spell.stop)
            if truth.lorries:  # All that shows the cable to be sound between two of them is late.
                sensor, rounds = truth.lorries
                first, last = sorted(dice.sample(rounds, 2))
                loggers = [logger for logger, own in truth.loggers.items() if sensor in own]
                self._delay(loggers, range(first + 1, last), lambda _: [last + 2])
                self._steps.add(last)
        elif way == "shuffled":
            spell = self._spell(dice, 20, 60, 150)

            def any_time(round):
                return [
                    min(round + dice.choice([0, 1, 3, 9, 30]), spell.stop) for _ in range(dice.randint(1, 2))
                ]

            self._delay(truth.loggers, spell, any_time)
        elif way == "from_before":
            self._delay(truth.loggers, opening, lambda _: [opening.stop + CATCH_UP_ROUNDS])
            self._steps.add(opening.stop)
            self.first_timely = opening.stop + CATCH_UP_ROUNDS
        elif way == "backlog":
            self.feed_down = {*self._spell(dice, 12, 40, 300), *(opening if dice.random() < 0.5 else ())}
            if dice.random() < 0.5:  # Otherwise it has only lacked the stations.
                happenings[max(self.feed_down) + 1].append("restart_feed")
        elif way == "leap":
            for chapter in truth.chapters:
                beyond = np.abs([truth.values[each][chapter] for each in CABLES]) > LIMITS["high"]
                rises = (np.flatnonzero((beyond[:, 1:] & ~beyond[:, :-1]).any(axis=0)) + 1).tolist()
                if rises := [each for each in rises if each >= 12]:
                    stop = dice.choice(rises)
                    self.feed_down |= {*chapter[max(2, stop - dice.choice([12, 40, 300])) : stop]}
                    self._steps.add(chapter[1])
        elif way == "dying_mesh":
            self.mesh_rounds = range(truth.first, opening.stop)
        elif way == "dead_mesh":
            self.mesh_rounds = ()
        elif way in ("restart", "no_caches", "new_spool"):
            for each in ["restart_feed", "restart_feed", "restart_station"] if way == "restart" else [way]:
                happenings[self._spell(dice, 1).start].append(each)
        elif way in RESTORES:
            spell = self._spell(dice, 12, 40, 150)
            happenings[spell.start].append("back_up")
            if way != "restore":
                happenings[spell.start + dice.randrange(len(spell) // 2)].append("change_top")
            happenings[spell.stop - dice.randint(1, 5)].append("restore")
            happenings[spell.stop].append("recover")
            self.restored = spell.stop
        elif way == "add":
            happenings[wired := self._block_start(dice)].append("wire")
            happenings[wired + truth.block_rounds].append("add")
        elif way == "retire":
            happenings[retired := self._block_start(dice)].append("retire")
            happenings[retired + truth.block_rounds * dice.randint(1, 2)].append("put_back")
        elif way in REVISIONS:
            happenings[self._block_start(dice)].append(way)
