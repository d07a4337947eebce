"""A site's catalog. Others change it by proposing `records`, and read it through the `view`."""
