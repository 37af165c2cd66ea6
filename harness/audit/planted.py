"""Shows that each rule can fail. It alters one thing in a record, and the rule must then find a new breach.

`PLANTS` lists every rule. Each plant gives the dict or list to alter, the key, and what to put there.
Without a key, that is several entries.
"""

from dataclasses import replace

from harness.audit import alarms, log, verdicts
from harness.audit.site import seconds, stamp


def first(things, **wanted):
    return next(each for each in things if all(each.get(key) == value for key, value in wanted.items()))


def event(era, **wanted):
    return first(era.final["events"][::-1], **wanted)


def named(era, item):
    era.items[name := f"planted {len(era.items)}"] = item
    return name


def listing(era):
    listed = (own for each in era.verdicts for x in each["channels"].values() for own in x["threshold"])
    return first(listed, certain=True)


def channel_with_values(era):
    return next(own for each in era.final["values"] for own in each["channels"].values() if own["values"])


def served(era, station=0):
    return list(era.stock["served"].values())[station]


def last_page(era, path):
    pages = era.of("page")[::-1]
    return next(x for x in pages if x["path"] == path and len(x["items"]) == 1 and not x["stale"])


def a_missing_median(era):
    medians = era.final["archive"][0]["medians"]
    return medians, slice(at := medians.index(first(medians)), at + 1), []


def a_record_served_twice(era):
    names = served(era)["values"]
    return names, slice(0, 0), [next(x for x in names if "pier" in era.items[x]["channels"])]


def a_verdict_thrown_away(era):
    """All that were pending get better than what is saved, as a lost disk excuses some."""
    pending = {name for line in era.of("pending") for name in line["items"]}
    saved = {name for names in served(era).values() for name in names}
    return era.items, None, {name: era.items[name] | {"covered": 10**6} for name in pending - saved}


def a_slow_failover(era):
    episode = next(x for x in era.of("episode") if x["name"].startswith(("one_station", "upgrade")))
    fault = next(each for each in era.of("fault") if each["at"] >= episode["at"])
    writes = [
        each for each in era.lines if each["what"] != "action" or not 0 < each["sent"] - fault["at"] < 6
    ]
    return era.lines, slice(None), writes


def a_needless_page(era):
    return event(era, change="acknowledged", kind="outlier"), "change", "raised"


def an_early_leave_to_reset(era):
    hidden = event(era, change="hidden", kind="outlier")
    if hidden["sensors"]["names"][0] in era.structure.fed:
        return hidden, "time", stamp(seconds(hidden["time"]) - 30)
    return hidden, "round", hidden["round"] - 15


def an_unseen_rise(era):
    key = event(era, change="acknowledged", kind="outlier")["comment"]
    return first(era.of("action"), key=key)["saw"], "escalated", {"round": -1}


def an_unfounded_absence(era):
    gone = event(era, change="raised", kind="unreached")
    return served(era)["events"], slice(0, 0), [named(era, gone | {"number": -n}) for n in range(1, 5)]


def a_late_page(era):
    middle = era.lines[len(era.lines) // 2]["at"]
    return era.lines, slice(None), [x for x in era.lines if x["what"] != "delivery" or x["at"] > middle]


def a_lost_delivery(era):
    bodies = (era.items[each["item"]] for each in era.of("delivery") if each["accepted"])
    return first(bodies, saved=True), "changes", []


PLANTS = {
    verdicts.every_verdict_names_its_sensors_and_equals_the_centralized_one: lambda era: (
        listing(era),
        "distance",
        listing(era)["distance"] + 0.5,
    ),
    verdicts.every_saved_value_is_true: lambda era: (channel_with_values(era)["values"], 0, 0),
    verdicts.every_record_of_a_logger_is_judged_and_served_once: a_record_served_twice,
    verdicts.every_median_is_true: lambda era: (first(era.final["archive"][0]["medians"]), "value", 600.1),
    verdicts.every_block_that_is_due_has_a_median_or_a_founded_gap: a_missing_median,
    log.all_stations_and_the_copy_end_alike_and_verify: lambda era: (served(era, -1)["events"], -1, ""),
    log.what_was_served_never_changes: lambda era: (
        first(era.of("streamed")),
        "item",
        named(era, era.final["rounds"][0] | {"covered": 1}),
    ),
    log.lists_and_streams_are_in_order_without_gaps: lambda era: (era.of("streamed")[9], "what", "lost"),
    log.an_answer_is_current_or_marked_as_stale: lambda era: (last_page(era, "rounds"), "items", []),
    log.no_request_gets_an_undocumented_error: lambda era: (first(era.of("page")), "status", 500),
    log.a_verdict_that_reached_a_disk_is_saved: a_verdict_thrown_away,
    log.times_are_true: lambda era: (era.final["rounds"][5], "time", era.final["rounds"][4]["time"]),
    log.a_confirmed_action_is_saved_once_and_a_refused_one_never: lambda era: (
        event(era, change="acknowledged"),
        "change",
        "lost",
    ),
    log.an_action_covers_only_what_its_operator_saw: an_unseen_rise,
    log.of_rival_revisions_one_is_saved_and_the_other_is_told: lambda era: (
        first(era.of("proposal"), status=409),
        "status",
        200,
    ),
    log.the_webhook_gets_every_event_in_order: a_lost_delivery,
    log.alertmanager_fires_for_just_the_new_alarms: lambda era: (
        first(era.final["alarms"], state="standing"),
        "state",
        "new",
    ),
    log.saving_resumes_within_five_seconds_of_losing_one_station: a_slow_failover,
    alarms.damage_pages_when_it_begins_or_grows_and_not_while_it_is_unchanged: a_needless_page,
    alarms.an_alarm_can_be_reset_once_its_sensor_has_been_sound: an_early_leave_to_reset,
    alarms.only_a_reset_ends_an_alarm_about_a_reading: lambda era: (
        event(era, change="reset"),
        "change",
        "acknowledged",
    ),
    alarms.a_shelf_or_an_acknowledgement_lasts_as_long_as_it_should: lambda era: (
        first(era.final["alarms"], state="standing", kind="outlier"),
        "state",
        "new",
    ),
    alarms.a_limit_raises_its_alarm_and_is_kept_as_an_exceedance: lambda era: (
        first(era.final["exceedances"])["peak"],
        "value",
        0,
    ),
    alarms.an_absence_raises_an_alarm_and_nothing_else_does: an_unfounded_absence,
    alarms.drift_rises_on_its_day: lambda era: (event(era, change="raised", kind="drift"), "time", stamp(0)),
    alarms.new_damage_is_paged_within_a_minute_whatever_fails: a_late_page,
}


def breaches(rule, era):
    return sum(not holds for holds, _ in rule(replace(era)))


def is_found(rule, era):
    """None if the record has nothing of the kind to alter."""
    before = breaches(rule, era)
    try:
        next(rule(era))
        holder, key, planted = PLANTS[rule](era)
    except StopIteration:
        return None
    whole = holder.copy()
    if key is None:
        holder.update(planted)
    else:
        holder[key] = planted
    after = breaches(rule, era)
    holder.clear()
    holder.extend(whole) if isinstance(holder, list) else holder.update(whole)
    return after > before
