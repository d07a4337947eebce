"""A request's path: answer (all sites) > feed (one site) > shares > plan > fanout (nodes)."""
