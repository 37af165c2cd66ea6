"""The planned mesh: the gateway plans from measured links, and sensors carry on without it."""
