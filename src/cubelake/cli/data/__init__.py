"""Commands for those who write and read data."""
