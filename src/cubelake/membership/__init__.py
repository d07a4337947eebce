"""Which processes a gateway can reach right now. The config says which exist."""
