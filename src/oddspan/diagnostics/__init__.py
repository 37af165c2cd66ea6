"""What the deposits and the log tell an engineer of the mesh. It is worked out only when asked for."""
