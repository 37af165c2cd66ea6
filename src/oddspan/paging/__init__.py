"""The alarms in a running station: their thread, their saving, and the webhook. `alarms/` has the rules."""
