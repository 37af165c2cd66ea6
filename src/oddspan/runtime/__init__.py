"""What any long-running process needs of its machine: files, signals, a steady clock and a log."""
