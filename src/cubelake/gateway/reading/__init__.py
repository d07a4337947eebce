"""A request's path: answer (all sites) > feed (one site) > shares > plan > batches > fanout."""
