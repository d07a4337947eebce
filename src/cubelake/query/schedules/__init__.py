"""When a run writes: what its writer declared, and what was inferred from its steps at ingest."""
