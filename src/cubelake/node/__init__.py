"""A storage node: keeps fields by address, cuts values from them, and copies the catalog's log."""
