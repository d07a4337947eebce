"""The values of an answer and their labels. Nothing here knows HTTP or file formats."""
