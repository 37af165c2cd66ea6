"""What site.toml may say, and the limits and arithmetic that every reader of a site shares."""
