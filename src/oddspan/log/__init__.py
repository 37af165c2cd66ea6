"""The replicated log and its store."""
