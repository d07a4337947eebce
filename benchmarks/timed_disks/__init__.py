"""A site on real file systems whose devices take as long as hard disks and flash do."""
