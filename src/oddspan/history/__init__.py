"""The saved past of alarms and sensors: its index, and the views that are served from it."""
