"""The gateway port: its messages, and the side of it that gateways, hosts and feeds share."""
