"""The `packed` baseline: the detector's mesh carries every reading to the gateway, in few bits."""
