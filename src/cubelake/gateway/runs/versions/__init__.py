"""`withdraw`, `reinstate` and `release`, which act on versions wherever their copies are."""
