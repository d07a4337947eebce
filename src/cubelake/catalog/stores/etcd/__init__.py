"""The catalog store of a cluster: etcd, reached through its JSON gateway."""
