"""What any process needs of its host: buffers, files, child processes, logs and packages."""
