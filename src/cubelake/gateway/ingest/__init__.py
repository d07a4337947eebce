"""A step's path: `ingest` takes an `upload` or `deposits`, through `placing` to `committing`."""
