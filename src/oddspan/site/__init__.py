"""Reading, checking and generating sites."""
