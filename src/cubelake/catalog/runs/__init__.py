"""A simulation's numbered changes, hidden fields, project, cursors and ties to other sites."""
