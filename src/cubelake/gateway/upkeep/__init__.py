"""Background work that one gateway of a site does for all: expiry, repair and clean-up."""
