"""The host's process: one share of the mesh, on sockets."""
