"""Runs one etcd member so that an empty or old directory never votes before it has caught up.

Every directory is doubted whenever its etcd is not running, and there are two ways back:

- While the others have a quorum, the member is replaced by a learner (`membership`).
- Without a quorum, all members halt and compare their logs (`coordinator`, `plan`).
"""

from cubelake.catalog.supervisor.calls import GetStatus, Status
from cubelake.catalog.supervisor.etcd_process import find_etcd
from cubelake.catalog.supervisor.server import serve
