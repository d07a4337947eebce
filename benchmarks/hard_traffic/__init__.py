"""Requests that analysts really send, and that once cost far more than the main job."""
