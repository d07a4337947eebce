"""Finds the stored variables and rows that a request means."""
