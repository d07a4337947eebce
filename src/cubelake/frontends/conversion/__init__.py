"""Answers as files, written by worker processes so that encoding never holds up a gateway."""
