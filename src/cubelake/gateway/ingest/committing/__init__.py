"""From fields that are synced on nodes to steps that readers see."""
