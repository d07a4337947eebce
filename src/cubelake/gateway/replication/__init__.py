"""`copy` and `mirror`: a site draws runs from the others, and saves them as uploads."""
