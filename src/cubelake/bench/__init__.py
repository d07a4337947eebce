"""The benchmark. It drives a lake only as a user can, so the same code measures any version."""
