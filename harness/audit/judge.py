"""Holds a record against every promise. A promise's name is that of its rule."""

from collections import Counter
from statistics import median

from harness.audit import alarms, log
from harness.audit.era import eras, read
from harness.audit.planted import PLANTS, is_found


def describe(era):
    print("faults:", dict(Counter(each["how"] for each in era.of("fault"))))
    print("saved:", {path: len(era.final[path]) for path in ("rounds", "fed", "late", "events", "revisions")})
    print("rounds:", dict(Counter(each["status"] for each in era.final["rounds"])))
    print(
        "answers:",
        dict(Counter("stale" if x.get("stale") else x["status"] for x in era.lines if "status" in x)),
    )
    for what, figures in ("failover", log.failovers(era)), ("page", alarms.page_delays(era)):
        if took := [took_s for _, took_s in figures]:
            print(f"{what}: {median(took):.1f} s in the median, and at worst {max(took):.1f} s")


def report(path):
    """Whether the run was played to its end, every promise held, and every planted fault was found."""
    both, broken = list(eras(read(path))), 0
    for era, title in zip(both, ("Under faults", "After the loss of the site"), strict=False):
        print(f"\n# {title}")
        describe(era)
        for rule in PLANTS:
            cases = list(rule(era))
            breaches = [text for holds, text in cases if not holds]
            broken += len(breaches)
            print(f"{len(breaches):6} of {len(cases):7} broken: {rule.__name__.replace('_', ' ')}")
            for text in breaches[:4]:
                print(f"{'':10}{text[:400]}")
    found = {rule.__name__: is_found(rule, both[0]) for rule in PLANTS} if both else {}
    missed = [name for name, outcome in found.items() if outcome is False]
    print(f"\nPlanted faults: {sum(map(bool, found.values()))} found, and {len(missed)} missed", *missed)
    return len(both) == 2 and not broken and not missed
