"""The parts of `View`, each of which builds on the one before: storage, streams, fields,
simulations and projects."""
