"""HTTP to the gateways: connections, retries, and which gateway gets a call."""
