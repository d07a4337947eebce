"""Other ways in: Polytope, OGC API-EDR, plain formats and the web page."""
