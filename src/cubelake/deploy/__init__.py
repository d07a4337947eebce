"""From a short list of hosts to everything that a federation's machines need."""

from cubelake.deploy.bundles import Federation, init_federation
from cubelake.deploy.description import Description, read_description
