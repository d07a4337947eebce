"""A federated climate data lake."""
