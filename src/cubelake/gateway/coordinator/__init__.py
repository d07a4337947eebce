"""The entry gateway's side of a request: it asks every site, judges, and relays the answer."""
