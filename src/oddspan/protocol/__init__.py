"""What sensors, gateways, hosts, feeds and stations share: their messages, and a peer's side of the port."""
