"""Tools for a trial on separate machines. Each command runs on one machine."""
