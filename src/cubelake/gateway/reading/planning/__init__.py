"""From a request and one state of the catalog to the slices to be read. No I/O."""
