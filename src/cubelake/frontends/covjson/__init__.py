"""CoverageJSON, in the standard form and in the dialect that Polytope writes."""
