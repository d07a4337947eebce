"""How a gateway reaches other sites, and what it hears from them in the background."""
