"""A round from first counts to verdict, and the station's process."""
