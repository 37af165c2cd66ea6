"""What the processes of a cluster share: the cluster file, keys, transport, and what travels over it."""
