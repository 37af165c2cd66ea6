"""A round from first counts to verdict, the replicated log, and alarms."""
