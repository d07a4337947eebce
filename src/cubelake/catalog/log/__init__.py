"""The way of a change: the store decides its place in the log, and nodes keep a copy."""
