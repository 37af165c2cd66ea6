"""What a station shows: the shape of each answer, and the seam through which alarms and the web read it."""
