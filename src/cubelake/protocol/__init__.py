"""What clients and gateways send each other: frames, JSON bodies, and their versions."""
