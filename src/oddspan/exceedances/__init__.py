"""Each time that a channel's readings passed a limit, whatever its alarm did. `rule.py` has the rule."""
