"""A gateway: takes clients' requests and steps. It keeps nothing that must last."""
