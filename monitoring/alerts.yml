# Prometheus rules. `status` has the words that `cubelake status` shows for the same trouble.
# Only a local cluster can tell that a process is STOPPED or PAUSED, or a link CUT.
# `runbook` is a page of the manual: put the address of your copy before it.
groups:
- name: cubelake
  rules:
  - alert: CubelakeGatewayUnreachable
    expr: up{job="cubelake"} == 0
    for: 2m
    labels:
      severity: critical
    annotations:
      summary: '{{ $labels.instance }} does not answer'
      action: Clients use the other gateways. Run `cubelake health` on its machine, and read its log.
      runbook: docs/monitoring.md#logs
      status: UNREACHABLE, STOPPED, PAUSED
  - alert: CubelakeCatalogUnavailable
    expr: cubelake_catalog_available == 0
    for: 1m
    labels:
      severity: critical
    annotations:
      summary: '{{ $labels.instance }} cannot read its site''s catalog'
      action: Run `cubelake status`, whose line `trouble` names what the site waits for.
      runbook: docs/catalog.md#a-site-that-waits-for-a-node
      status: UNAVAILABLE
  - alert: CubelakeCatalogMemberNotReady
    expr: max by (member) (cubelake_catalog_member_healthy) == 0
    for: 5m
    labels:
      severity: warning
    annotations:
      summary: The etcd member {{ $labels.member }} does not vote
      action: Start its machine, or replace the member.
      runbook: docs/catalog.md#replacing-a-catalog-member
      status: NOT READY, STOPPED, PAUSED
  - alert: CubelakeNodeSilent
    expr: max by (node) (cubelake_node_up) == 0 unless max by (node) (cubelake_node_refused) == 1
    for: 5m
    labels:
      severity: warning
    annotations:
      summary: The node {{ $labels.node }} is silent
      action: Start it, or replace it. After `repair_after` its data is rebuilt elsewhere, if the site has a node to spare.
      runbook: docs/operations.md#replacing-a-node
      status: SILENT, STOPPED, PAUSED
  - alert: CubelakeDiskSilent
    expr: >-
      max by (node, disk) (cubelake_node_up + cubelake_node_refused) == 0
      and on (node) max by (node) (cubelake_node_up + cubelake_node_refused) > 0
    for: 5m
    labels:
      severity: warning
    annotations:
      summary: The disk {{ $labels.disk }} is silent, though its node answers
      action: Run `cubelake status`, which says why. Mount the disk, or replace it. The node needs no restart.
      runbook: docs/disks.md#replacing-a-disk
      status: SILENT
  - alert: CubelakeNodeRefused
    expr: max by (node, disk) (cubelake_node_refused) == 1
    for: 1m
    labels:
      severity: warning
    annotations:
      summary: The disk of {{ or $labels.disk $labels.node }} is another lake's, or a copy
      action: Give the node its own disk back, or an empty one.
      runbook: docs/disks.md#a-disk-that-is-refused
      status: REFUSED
  - alert: CubelakeFieldsLost
    expr: cubelake_lost_fields > 0
    for: 1m
    labels:
      severity: critical
    annotations:
      summary: '{{ $value }} fields have no sound copy, as {{ $labels.instance }} sees it'
      action: Bring back any disks that are away, or send the streams that `cubelake status` names again.
      runbook: docs/sealing.md#repair
      status: LOST
  - alert: CubelakeFileSystemNotSafe
    expr: max by (node, disk) (cubelake_node_unfit_file_system) == 1
    for: 1m
    labels:
      severity: critical
    annotations:
      summary: The file system of {{ or $labels.disk $labels.node }} may lose what it has synced
      action: Move its data folder to a local disk.
      runbook: docs/disks.md#file-systems
      status: NOT SAFE
  - alert: CubelakeClocksJumped
    expr: cubelake_clock_jump_seconds != 0
    for: 1m
    labels:
      severity: warning
    annotations:
      summary: Most clocks at the site of {{ $labels.instance }} have jumped, so nothing expires
      action: Correct the clocks, or if they are right run `cubelake accept-clocks LAKE --site SITE`.
      runbook: docs/operations.md#clocks
      status: CLOCKS
  - alert: CubelakeJobFailing
    expr: cubelake_failing_jobs > 0
    for: 10m
    labels:
      severity: warning
    annotations:
      summary: Background work keeps failing at the site of {{ $labels.instance }}
      action: Run `cubelake status`, which gives the process and the error.
      runbook: docs/monitoring.md#status-and-health
      status: FAILING
  - alert: CubelakeCleanupStopped
    expr: max by (node, disk) (cubelake_node_held_volumes) > 0
    for: 1m
    labels:
      severity: warning
    annotations:
      summary: '{{ or $labels.disk $labels.node }} has stopped an unusually large clean-up'
      action: Look at it with `cubelake cleanup` before you let it go on.
      runbook: docs/disks.md#what-is-deleted
      status: STOPPED
  - alert: CubelakeLinkDown
    expr: cubelake_link_up == 0
    for: 5m
    labels:
      severity: warning
    annotations:
      summary: '{{ $labels.instance }} cannot reach {{ $labels.gateway }}'
      action: Check that gateway, and the ports between the two machines.
      runbook: docs/security.md#ports
      status: DOWN, CUT
  - alert: CubelakeAnotherConfig
    expr: cubelake_link_same_config == 0
    for: 30m
    labels:
      severity: warning
    annotations:
      summary: '{{ $labels.instance }} and {{ $labels.gateway }} list different processes, or differ in their sign-in'
      action: Deploy the same config on every machine.
      runbook: docs/operations.md#deploying
      status: ANOTHER CONFIG
  - alert: CubelakeCertificatesEnding
    expr: cubelake_certificate_end_seconds - time() < 60 * 86400
    for: 1m
    labels:
      severity: warning
    annotations:
      summary: A certificate at the site of {{ $labels.instance }} ends within 60 days
      action: Renew the certificates.
      runbook: docs/security.md#renewing
      status: RENEW THE CERTIFICATES
  - alert: CubelakeMirrorBehind
    expr: cubelake_mirror_longest_lag_seconds > 900
    for: 1m
    labels:
      severity: warning
    annotations:
      summary: A mirror at the site of {{ $labels.instance }} lags by more than 15 minutes
      action: List the mirrors with `cubelake mirror`, and see to the trouble that it names.
      runbook: docs/mirrors.md#lag-and-trouble
      status: BEHIND
  - alert: CubelakeFlashFull
    expr: 7 * cubelake_tier_free_bytes{tier="flash"} <= cubelake_tier_used_bytes{tier="flash"}
    for: 1h
    labels:
      severity: warning
    annotations:
      summary: The flash of {{ $labels.instance }} is full or gone, so new data goes to hard disks
      action: See why sealing or merging is behind, or add flash.
      runbook: docs/disks.md#a-flash-tier
  - alert: CubelakeSiteFillingUp
    expr: cubelake_full_at_seconds - time() < 7 * 86400
    for: 1h
    labels:
      severity: warning
    annotations:
      summary: The site of {{ $labels.instance }} will be full within a week
      action: Add a node, or let some data expire.
      runbook: docs/sealing.md#a-full-site
