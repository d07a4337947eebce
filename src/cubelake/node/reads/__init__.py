"""Answers reads, from copies and from shards."""
