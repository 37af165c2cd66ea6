"""From what is known of the links and the batteries to a schedule. Arithmetic only: no radio."""
