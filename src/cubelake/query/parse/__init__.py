"""Reads what people type, as MARS text, JSON, YAML or Python values, into a Request."""
