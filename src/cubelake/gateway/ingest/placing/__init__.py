"""Which volume, on which nodes, takes each field of an upload."""
