"""The user's memory, disk and cores."""
