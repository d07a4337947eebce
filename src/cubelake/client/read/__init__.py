"""Reads the frames of a gateway's answer into a result, a download or a listing."""
