"""A site's catalog: a log of decisions, and the state that each gateway folds it into."""
