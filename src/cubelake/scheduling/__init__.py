"""Sharing and waiting: a fair queue, hedged attempts, and figures that fade with time."""
