"""The protocols that the detector is measured against."""
