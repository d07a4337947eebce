"""The processes that ask and write, and what is seen of the lake meanwhile."""
