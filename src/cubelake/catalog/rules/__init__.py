"""How each record changes the state. `apply.py` is the way in."""
