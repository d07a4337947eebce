"""`usage`: each gateway counts the requests that it answers, and any gateway adds them up."""
