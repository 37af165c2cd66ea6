"""Every sensor's medians for the life of the site: their notes, their store, the query, and slow drift."""
