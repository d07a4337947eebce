"""From slices to their bytes: which nodes are asked, and what is done if one is slow."""
