"""Values of real files, as a user meets it on real processes."""
