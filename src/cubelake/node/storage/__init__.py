"""A node's data folder as a whole: its room, its label, its health, and what leaves it."""
