"""The cells and weights that a statistic over an area takes, for one region or for many."""
