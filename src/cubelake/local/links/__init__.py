"""Slow, lossy and cut links between local sites, without root: a proxy for each pair of sites."""
