"""Outlier alarms in the rounds of versions 1 to 3."""
