"""Files that come from loggers: importing them, and going on where the last one ended."""
