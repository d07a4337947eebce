"""Who may talk to whom: tokens for people, certificates for processes."""
