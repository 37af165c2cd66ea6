"""What runs on sensors and gateways. It learns nothing except through `radio`."""
