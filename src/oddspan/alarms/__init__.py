"""Alarms: their rules, their index, and the webhook."""
