"""What the log adds up to, in every gateway's memory."""
