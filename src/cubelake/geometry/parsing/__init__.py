"""Features as people write them."""
