"""Taking each sensor's four-hour medians, and keeping them until the stations have saved them."""
