# The only bridge was revoked, and the check took the branch beyond it for a backlog.
name: "campaign-4611686018458388059"
seed: 31000155
duration: 1m49.5056s
nodes: 10
radio: {max_links: 4, latency: 20ms, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [1024, 1024]}
events:
  - {at: 524.7ms, do: power_loss, nodes: [0, 2, 3, 4, 5, 7, 8, 9]}
  - {at: 6.2735s, do: restart, nodes: [0, 2, 3, 4, 5, 7, 8, 9], disk: kept}
  - {at: 8.9872s, do: partition, nodes: [2, 3]}
  - {at: 14.9149s, do: link, a: 0, b: 5, pps: 400, loss: 0.3}
  - {at: 15.0528s, do: link, a: 0, b: 5, pps: 400, loss: 0}
  - {at: 16.8582s, do: partition, nodes: [2, 7, 3, 6, 1]}
  - {at: 16.9228s, do: power_loss, nodes: [0]}
  - {at: 17.0628s, do: restart, nodes: [0], disk: empty}
  - {at: 17.6809s, do: promote, spare: 2}
  - {at: 18.5036s, do: heal}
  - {at: 18.5046s, do: crash, nodes: [3]}
  - {at: 18.5056s, do: heal}
  - {at: 24.5056s, do: promote}
links: [[1, 3, 400], [0, 3, 40], [3, 7, 400], [0, 4, 40], [2, 7, 400], [2, 6, 40], [0, 5, 400], [7, 9, 400], [5, 8, 40], [0, 8, 400]]
---
stand_in: true
faults:
- {at: 3.9835s, until: 4.3101s, do: crowded_disk, node: 8, free: 0.5}
- {at: 8.7627s, until: 8.9244s, do: frozen_reader, node: 1}
- {at: 2.2894s, until: 2.6365s, do: full_disk, node: 3}
- {at: 14.4066s, until: 18.5036s, do: one_way, node: 7, peer: 9}
- {at: 16.8582s, do: reuse_key, node: 0}
- {at: 17.406666666s, do: reuse_key_at_next_post, node: 0}
- {at: 18.5036s, do: reuse_key, node: 0}
- {at: 8.9882s, do: usurp, node: 3}
- {at: 8.9872s, do: revoke, node: 3}
- {at: 18.5046s, do: revoke, node: 3}
- {at: 16.72s, until: 16.8488s, do: failing_opens, node: 3, every: 2}
- {at: 1.3778s, do: cut_file, node: 0, places: [1.9725391520919568]}
- {at: 21.6809s, do: retry_old, node: 0}
- {at: 25.6809s, do: retry_old, node: 0}
- {at: 22.5036s, do: retry_old, node: 0}
- {at: 26.5036s, do: retry_old, node: 0}
- {at: 22.5056s, do: retry_old, node: 0}
- {at: 26.5056s, do: retry_old, node: 0}
- {at: 28.5056s, do: retry_old, node: 0}
- {at: 32.5056s, do: retry_old, node: 0}
