"""Messages as bytes: where each starts and ends, and where its sections lie."""
