"""How a sensor finds its place in a tree: offers, growth, beacons and the first tree."""
