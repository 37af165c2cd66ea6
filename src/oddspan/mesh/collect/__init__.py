"""What travels in a round: values, contributors, summaries and calls."""
