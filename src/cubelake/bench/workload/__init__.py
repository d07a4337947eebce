"""What is asked and when, and what a right answer holds."""
