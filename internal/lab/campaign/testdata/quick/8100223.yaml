# An emptied tablet became the post, and took retries whose first tries lay in its hole.
name: "campaign-8100223"
seed: 8100223
duration: 27.3979s
nodes: 7
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, bytes: [1024, 1024], subjects: 40, removals: 0, expires: 0s}
reports:
  - {at: 0s, every: 3s, until: 27.3979s, bytes: 40, urgent: true, subject: "position", nodes: [4]}
  - {at: 0s, every: 2s, until: 27.3979s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 11.2296s, do: partition, nodes: [0]}
  - {at: 11.2296s, do: power_loss, nodes: [3]}
  - {at: 11.5626s, do: restart, nodes: [3], disk: empty}
  - {at: 12.5025s, do: promote, spare: 3}
  - {at: 25.6877s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [5, 6, 400], [0, 6, 400], [1, 3, 400], [2, 4, 400]]
---
stand_in: true
urgent_every: 50
retry_reports: 10
segment_packets: 256
quotas: {1: 2, 2: 2, 3: 2, 4: 2, 5: 2, 6: 2}
faults:
- {at: 11.2296s, do: reuse_key_at_next_post, node: 0}
- {at: 16.5025s, do: retry_old, node: 0}
- {at: 20.5025s, do: retry_old, node: 0}
