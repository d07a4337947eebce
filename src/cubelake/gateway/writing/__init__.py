"""A step's path: ingest > upload (onto volumes) > parts > commit."""
