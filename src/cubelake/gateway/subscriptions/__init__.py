"""Subscriptions: each site reads its own logs of changes, and the entry gateway merges them."""
