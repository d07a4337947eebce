"""Random histories of changes to a run, compared with a model written from the manual."""
