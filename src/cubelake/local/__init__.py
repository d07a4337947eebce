"""A whole federation on one machine, as real processes."""

from cubelake.host.extras import require_servers

require_servers()

from cubelake.local.cluster import LocalCluster  # noqa: E402
from cubelake.local.layout import Shape  # noqa: E402
