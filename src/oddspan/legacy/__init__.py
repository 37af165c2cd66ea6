"""Converts the logs of releases up to 0.3.0, which saved no events but worked them out from the rounds.

`convert.py` is the only way in. The rest is those releases' rules, frozen with their faults: any change to
them would change events that users have seen. `former/` holds what 0.3.0 kept of the releases before it.
What has not changed since is imported from `alarms/`; tests/upgrade fails if a change there moves an event.

`unmarked.py` stands apart: it finds where a readings file goes on in such a log.
"""
