"""One hop: hopping, frames, and the exchanges that get a message across a lossy link."""
