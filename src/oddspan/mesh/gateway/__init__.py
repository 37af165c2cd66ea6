"""The firmware of a gateway."""
