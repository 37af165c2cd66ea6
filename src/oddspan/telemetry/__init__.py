"""What hosts measure of their sensors' batteries, and the lives projected from that."""
