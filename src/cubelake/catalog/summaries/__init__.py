"""What listings say of streams."""
