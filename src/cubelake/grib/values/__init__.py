"""How a field's values are packed, and whether they can be decoded."""
