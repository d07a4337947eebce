"""Reads what users hold (requests, shapes, stations and grid files) for a gateway."""
