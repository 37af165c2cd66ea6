"""The owner's report: one page on a period of the log."""
