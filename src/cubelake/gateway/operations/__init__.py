"""What operators use: tokens, status, metrics, and the rescue of a catalog."""
