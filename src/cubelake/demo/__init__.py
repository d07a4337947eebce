"""The main job from start to finish, on synthetic data and a cluster of its own."""
