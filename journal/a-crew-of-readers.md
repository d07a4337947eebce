# A crew of readers

A node with a thread for each waiting call spent its processor time on waking them. A few threads now take the calls in turn.
