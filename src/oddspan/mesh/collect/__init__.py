"""The way up: from a reading, through its cluster and the trunk, to the gateway."""
