"""Planning a layout: how long its batteries will last, and which changes would lengthen that most."""
