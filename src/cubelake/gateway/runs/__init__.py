"""What concerns a simulation at every site: rival bytes, restarts, extending and withdrawing."""
