"""A site's maintenance, in which the other sites answer for it. See journal/maintenance.md."""
