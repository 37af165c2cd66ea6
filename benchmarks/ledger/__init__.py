"""Where a mesh's charge, bytes and lost readings go. `__main__.py` has the options."""
