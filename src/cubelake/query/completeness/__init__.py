"""Decides whether an answer is whole, and lists what is missing from it."""
