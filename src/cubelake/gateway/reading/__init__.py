"""A site's side of a request: it plans on one snapshot, and reads from the nodes."""
