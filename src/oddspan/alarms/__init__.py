"""The rules that raise and end alarms, and the events that record them. No thread or socket."""
