"""`import`: brings an archive in from a folder, S3 or an FDB, and resumes when it is repeated."""
