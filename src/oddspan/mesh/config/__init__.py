"""How a revision of the site reaches the sensors, and how a gateway knows that it has."""
