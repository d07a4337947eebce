"""A storage node: keeps fields by address, cuts values from them, and witnesses the catalog."""
