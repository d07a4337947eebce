"""The protocol of polytope-client and earthkit-data."""
