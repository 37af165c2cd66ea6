"""An alarm as an alert of Prometheus's Alertmanager. Labels identify it, and annotations describe it."""

from collections.abc import Mapping
from datetime import datetime
from typing import Final
from urllib.parse import quote

from msgspec import Struct

from oddspan.api.models import Alarm, Change, SensorDrift
from oddspan.words import first_few

Identity = frozenset[tuple[str, str]]

NAME: Final = "OddspanAlarm"
_NAMED: Final = 5
_CONDITIONS: Final = {
    "outlier": "an outlier in {}",
    "limit": "beyond a limit of {}",
    "unreached": "unreached",
    "no_reading": "without a reading",
    "low_battery": "low on battery",
    "stuck": "stuck at one value",
    "drift": "drifting",
}


class Alert(Struct, rename="camel", omit_defaults=True):
    labels: dict[str, str]
    annotations: dict[str, str]
    starts_at: datetime | None = None
    ends_at: datetime | None = None
    updated_at: datetime | None = None

    @property
    def identity(self) -> Identity:
        return frozenset(self.labels.items())


def alert_of(alarm: Alarm | Change, cluster: dict[str, str], dashboard: str) -> Alert:
    """`cluster` has the labels that all its alerts bear. A `Change` is a rise that is not saved yet."""
    if isinstance(alarm, Change):
        name, round, time, reading = alarm.alarm, alarm.round, alarm.time, alarm.reading
        time, is_again = alarm.beyond.time if alarm.beyond else time, alarm.escalated
    else:
        name, round, time, reading = alarm.id, alarm.raised_round, alarm.raised, alarm.reading
        if again := alarm.beyond or alarm.escalated:
            round, time = again.round, again.time
        reading = alarm.escalated.reading if alarm.escalated else reading
        is_again = bool(alarm.escalated) or time != alarm.raised
    sensors, place, newest = alarm.sensors, alarm.place, alarm.beyond.newest if alarm.beyond else None
    names = first_few(sensors.names, _NAMED, sensors.count)
    shown = newest or reading
    unit = alarm.settings.unit if alarm.settings else ""
    value = f"{shown.value:.12g} {unit}".strip() if shown else ""
    condition = _CONDITIONS[alarm.kind].format(alarm.channel)
    labels = {
        "alertname": NAME,
        **cluster,
        "alarm": name,
        "round": str(round),
        # Such a rise bears the last round of the mesh, which may be that of the rise before.
        "again": time if is_again and (alarm.fed or alarm.late) else None,
        "kind": alarm.kind,
        "severity": str(alarm.severity),
        "channel": alarm.channel,
        "sensor": shown.sensor if shown else None,
        # Stations that cannot hear each other may give one id to different sensors.
        "sensors": names if isinstance(alarm, Change) and not shown else None,
    }
    annotations = {
        "summary": f"{names} {'is' if sensors.count == 1 else 'are'} {condition}"
        if names
        else f"All are back after being {condition}",
        "description": f"{shown.sensor} read {value} at {time}" if shown else _furthest(alarm.drifts),
        "raised": time,
        "value": value,
        "place": "x {:g}, y {:g}, z {:g} m".format(*place.position) if place else None,
        "dashboard": f"{dashboard}/#sensor={quote(shown.sensor if shown else sensors.names[0], safe='')}"
        if names
        else dashboard,
        "uncertain": "Other sensors are unreached, so it may only lack its twins" * alarm.uncertain,
        "disproved": "A fuller verdict has overruled what raised it" * alarm.disproved,
        "reason": alarm.reason if reading else None,
        "unsaved": "The stations cannot save, so it cannot be acknowledged yet" * isinstance(alarm, Change),
    }
    return Alert(_given(labels), _given(annotations))


def as_held(alert: Alert, firing: Mapping[Identity, Alert]) -> Alert:
    """Without `again` if its rise is firing so, as 0.5.0 sends it. Another label would page again."""
    plain = Alert({key: each for key, each in alert.labels.items() if key != "again"}, alert.annotations)
    held = firing.get(plain.identity)
    return plain if held and held.annotations.get("raised") == alert.annotations["raised"] else alert


def _furthest(drifts: list[SensorDrift]) -> str | None:
    words = "{0.sensor} read {0.value:.12g} {0.unit} on {0.day}, where its past gives {0.expected:.12g}"
    return words.format(drifts[0]) if drifts else None


def outcome_of(alarm: Alarm) -> str:
    """Why the alert of one of its rises is over."""
    if alarm.state == "new":
        return "It was raised again, as another alert"
    if action := alarm.shelved or alarm.acknowledged:
        by = f" by {action.operator}" if action.operator else ""
        return f"{action.change.capitalize()}{by}" + (f": {action.comment}" if action.comment else "")
    return f"Cleared: {alarm.reason}" if alarm.reason else "Cleared"


def _given(texts: dict[str, str | None]) -> dict[str, str]:
    return {key: text for key, text in texts.items() if text}
