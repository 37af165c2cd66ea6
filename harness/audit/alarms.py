"""The promises about alarms, worked out from the verdicts by the rules as docs/alarms.md words them."""

from collections import defaultdict
from itertools import groupby, pairwise
from statistics import median

from harness.audit.site import DAY_S, DRIFT, DRIFT_DAYS, OFF_ROUNDS, ON_ROUNDS, UNREACHED_ROUNDS, seconds
from harness.audit.verdicts import LIMITS, medians_of, true_values

PAGE_S = 60
"""An alarm goes ahead after 15 to 20 s, and a refused delivery waits for up to 30 s."""
LATCHED = "outlier", "limit", "drift"


def sensors_of(era, event):
    names = list(era.structure.channel)
    return [name for first, stop in event["sensors"]["ranges"] for name in names[first:stop]]


def rises(era, kind):
    """By sensor."""
    found = defaultdict(list)
    for event in era.rises.values():
        if event["kind"] == kind:
            for name in sensors_of(era, event):
                found[name].append(event)
    return found


def readings_of(era, name):
    """Each verdict that judged the sensor, with its instant, and its listing if it has one."""
    channel = era.structure.channel[name]
    for at, verdict in era.fullest[name in era.structure.fed].items():
        listing = next((x for x in verdict["channels"][channel]["threshold"] if x["sensor"] == name), None)
        is_exact = (
            verdict["status"] in ("complete", "partial") and not verdict["channels"][channel]["too_few"]
        )
        if listing or (is_exact and name not in verdict["unreached"] + verdict["no_reading"]):
            yield at, verdict, listing


def due_pages(era, name):
    """Rules 1 to 3. A page is its instant and its value, and the end of its spell has None for a value."""
    count, sound, news, mark = 0, 0, [], None

    def has_grown(listing, verdict):
        return listing["distance"] >= mark[2] and (listing["certain"] or verdict["covered"] >= mark[3])

    for at, verdict, listing in readings_of(era, name):
        sound = 0 if listing else sound + 1
        if listing and (not mark or abs(listing["value"] - mark[0]) > mark[1] or has_grown(listing, verdict)):
            count, news = count + 1, [*news, listing | {"covered": verdict["covered"]}]
        elif (count := max(0, count - 0.5)) == 0:
            news = []
        if count >= ON_ROUNDS:
            shown = sorted(news, key=lambda each: each["value"])[len(news) // 2]
            threshold = era.revisions[verdict["revision"]][0][era.structure.channel[name]]["threshold"]
            deadband = max(4 * threshold, shown["certain"] * shown["distance"] / 2)
            grown = shown["distance"] + max(4 * threshold, shown["distance"])
            mark = shown["value"], deadband, grown, shown["covered"]
            count, news = 0, []
            yield at, shown["value"]
        if sound == OFF_ROUNDS and mark:
            mark = None
            yield at, None


def instant_of(era, event, name):
    return seconds(event["time"]) if name in era.structure.fed else event["round"]


def outliers(era):
    return [name for name, channel in era.structure.channel.items() if channel in ("hanger", "pier")]


def damage_pages_when_it_begins_or_grows_and_not_while_it_is_unchanged(era):
    raised = rises(era, "outlier")
    for name in outliers(era):
        due, got = list(due_pages(era, name)), []
        for each in raised[name]:
            # 0.4.1 also paged for other growth of a distance, and at the end of a spell whose value was back.
            is_old = got and seconds(each["time"]) < era.released_until
            own = instant_of(era, each, name), each["value"]
            is_due = any(at == own[0] and value is not None for at, value in due)
            if is_due or not (is_old and min(abs(own[1] - value) for value in (got[-1][1], 600)) < 20):
                got.append(own)
        said = f"{name} is due {due}, and paged {got}"
        if era.earlier:  # After a loss, old damage may page once more.
            yield bool(due) == bool(got), said
            continue
        pages, ends = [x for x in due if x[1] is not None], [at for at, value in due if value is None]
        if name in era.structure.mesh and len(got) > len(pages) and ends and got[-1][0] >= ends[-1]:
            got.pop()  # Rule 4: a mesh need not know that the value is back.
        fits = len(got) == len(pages) and all(
            at >= due_at and abs(value - due_value) <= 20
            for (at, value), (due_at, due_value) in zip(got, pages, strict=True)
        )
        yield fits, said


def an_alarm_can_be_reset_once_its_sensor_has_been_sound(era):
    events = defaultdict(list)
    for event in era.final["events"]:
        if event["kind"] == "outlier" and event["change"] == "hidden" and not event["disproved"]:
            events[sensors_of(era, event)[0]].append(event)
    for name in outliers(era):
        ends = [at for at, value in due_pages(era, name) if value is None]
        hidden = [instant_of(era, each, name) for each in events[name]]
        in_turn = {
            era.instant(each)
            for each in era.final["rounds"] + era.final["fed"]
            if name not in each["unreached"]
        }
        is_due = (
            ends and sum(at > ends[0] for at, _, _ in readings_of(era, name) if at in in_turn) >= OFF_ROUNDS
        )
        fits = ends and hidden[0] >= ends[0] if hidden else not is_due
        yield fits, f"{name} was sound by {ends}, and could be reset at {hidden}"


def only_a_reset_ends_an_alarm_about_a_reading(era):
    state = {}
    for event in era.final["events"]:
        if event["kind"] in LATCHED and event["change"] in ("raised", "reset", "cleared", "merged"):
            fits = event["change"] != "cleared" or state.get(event["alarm"]) == "reset"
            yield fits and state.get(event["alarm"]) != "cleared", f"event {event['number']} is out of turn"
            state[event["alarm"]] = event["change"]
    listed = {each["id"] for each in era.final["alarms"] if each["kind"] in LATCHED}
    active = {alarm for alarm, change in state.items() if change == "raised"}
    yield listed == active, f"the list and the events differ in {listed ^ active}"


def a_shelf_or_an_acknowledgement_lasts_as_long_as_it_should(era):
    shelves, acknowledged, events = {}, set(), era.final["events"]
    for event in events:
        alarm, change = event["alarm"], event["change"]
        if change == "shelved":
            shelves[alarm] = seconds(event["action"]["until"])
        elif change == "unshelved" and not era.earlier:
            is_reset = any(
                x["change"] == "reset" for x in events[event["number"] - 3 :][:5] if x["alarm"] == alarm
            )
            yield is_reset or seconds(event["time"]) >= shelves[alarm], f"event {event['number']} comes early"
        if change in ("unshelved", "merged"):
            shelves.pop(alarm, None)
        if change == "acknowledged":
            acknowledged.add(alarm)
        elif change == "raised":
            acknowledged.discard(alarm)
    now_s = seconds(era.final["rounds"][-1]["time"])
    for each in era.final["alarms"]:
        if each["kind"] in LATCHED:
            state = (
                "shelved" if each["id"] in shelves else "standing" if each["id"] in acknowledged else "new"
            )
            is_over = shelves.get(each["id"], now_s) < now_s - 5
            yield each["state"] == state and not is_over, f"{each['id']} is {each['state']}, not {state}"


def passings(era):
    """By sensor, the verdicts in which it is beyond a limit, each with the widest and the value."""
    found = defaultdict(dict)
    for side in era.fullest.values():
        for at, verdict in side.items():
            for channel in verdict["channels"].values():
                for each in sorted(channel["beyond"], key=lambda x: LIMITS.index(x["limit"])):
                    for name, value in true_values(era, verdict, each["sensors"]).items():
                        found[name][at] = verdict, each["limit"], value
    return found


def a_limit_raises_its_alarm_and_is_kept_as_an_exceedance(era):
    raised, passed = rises(era, "limit"), passings(era)
    kept = {name: each for each in era.final["exceedances"] for name in each["members"]}
    for name in raised.keys() | passed.keys() | kept.keys():
        is_due = len(passed[name]) >= ON_ROUNDS or any(x[1] == "high_high" for x in passed[name].values())
        yield (
            bool(raised[name]) == is_due,
            f"{name} passed a limit at {list(passed[name])}, and paged {len(raised[name])} times",
        )
        yield (name in kept) == bool(passed[name]), f"{name} is wrong in the exceedances"
    for each in era.final["exceedances"]:
        own = [x for name in each["members"] for x in passed[name].values()]
        times = sorted((verdict["time"] for verdict, _, _ in own), key=seconds)
        true = own and (times[0], times[-1], max(value for _, _, value in own))
        yield (each["time"], each["last_time"], each["peak"]["value"]) == true, f"{each} is not {true}"
    pages = {each["number"] for own in raised.values() for each in own}
    yield len(pages) <= len(passed) or bool(era.earlier), f"{len(passed)} passings made {len(pages)} pages"


def absences(verdicts, name):
    """How many spells the sensor was away for. They count as news does."""
    spells = count = heard = 0
    is_away = False
    for each in verdicts:
        count, heard = (count + 1, 0) if name in each["unreached"] else (max(0, count - 0.5), heard + 1)
        if count >= UNREACHED_ROUNDS and not is_away:
            spells, is_away = spells + 1, True
        elif is_away and heard >= OFF_ROUNDS:
            count, is_away = 0, False
    return spells


def an_absence_raises_an_alarm_and_nothing_else_does(era):
    """Late records end no alarm that their lack has raised, so the rounds alone give the most."""
    raised, under_works = rises(era, "unreached"), list(era.structure.channel)[99]
    for name in era.structure.channel.keys() - {under_works}:
        is_fed = name in era.structure.fed
        in_turn = [x for x in era.final["rounds"] + era.final["fed"] if bool(era.is_fed(x)) == is_fed]
        least, most = sorted(absences(each, name) for each in (era.fullest[is_fed].values(), in_turn))
        fits = least <= len(raised[name]) <= most + bool(era.earlier and most)
        yield fits, f"{name} was away {least} to {most} times, and paged {len(raised[name])} times"


def drift_day(days, weekday):
    """The day after the one that completes a drift, if weeks begin on that weekday."""
    run = side = 0
    for day, value in days.items():
        week = day - (day - weekday) % 7
        if len(past := [own for then, own in days.items() if then < week - 14]) >= 14:
            gap = value - median(past)
            now = (gap > DRIFT) - (gap < -DRIFT)
            run, side = abs(now) * (run * (now == side) + 1), now
            if run == DRIFT_DAYS:
                return day + 1
    return None


def drift_rises_on_its_day(era):
    raised = rises(era, "drift")
    for name, blocks in medians_of(era).items():
        if "drift" in era.revisions[0][0][era.structure.channel[name]]:
            by_day = {
                day: [blocks[at] for at in own]
                for day, own in groupby(sorted(blocks), lambda at: at // DAY_S)
            }
            days = {day: median(own) for day, own in by_day.items()}
            due = {drift_day(days, weekday) for weekday in range(7)}
            firsts = [each for each in raised[name] if not each["escalated"]]
            got = [seconds(each["time"]) // DAY_S for each in firsts][: 1 if era.earlier else None]
            fits = len(got) == 1 and got[0] in due if got else None in due or max(due) >= max(days) - 1
            yield fits, f"{name} is due on one of {due}, and rose on {got}"
            for last, event in () if era.earlier else pairwise(raised[name]):
                before, now = (
                    {each["sensor"]: abs(each["value"] - each["expected"]) for each in own["drifts"]}
                    for own in (last, event)
                )
                has_doubled = any(now[each] > 2 * before[each] - 0.1 for each in before)
                yield has_doubled, f"{event['alarm']} rose again, from {before} to {now}"


def page_delays(era):
    """From the reading that makes an outlier due, less the time in which nothing could have judged it."""
    site, paged = era.structure, {}
    for line in era.of("delivery"):
        for each in era.items[line["item"]]["changes"] if line["accepted"] else ():
            if each["kind"] == "outlier" and each["change"] in ("raised", "unsaved_raised"):
                paged.setdefault(sensors_of(era, each)[0], line["at"])
    for name in outliers(era) if site.kind != "dated" and not era.earlier else ():
        for at, _ in list(due_pages(era, name))[:1]:
            start = seconds(era.fullest[name in site.fed][at]["time"])
            end, sources = paged.get(name, era.stock["at"]), ("gateway", "south") * (name in site.fed)
            blind = [x for x in era.faults if any(own.startswith(sources) for own in x["names"])]
            moments = [start + tenth / 10 for tenth in range(int((end - start) * 10))]
            yield name, sum(not any(x["at"] <= at <= x["end"] for x in blind) for at in moments) / 10


def new_damage_is_paged_within_a_minute_whatever_fails(era):
    for name, took_s in page_delays(era):
        yield took_s <= PAGE_S, f"{name} was paged after {took_s} s"
