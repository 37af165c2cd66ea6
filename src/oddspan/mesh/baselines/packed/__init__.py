"""The `packed` baseline: every reading goes to the gateway, in as few bits as can be, by the detector's mesh."""
