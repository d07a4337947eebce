"""What the write path costs a site. It runs on earlier releases too."""
