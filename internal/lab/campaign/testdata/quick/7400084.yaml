# An emptied tablet retried old reports whose first tries lay in a hole of the post's log. The state must call them unjudged.
name: "campaign-7400084"
seed: 7400084
duration: 34.8663s
nodes: 7
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, bytes: [1024, 1024], subjects: 3, removals: 0, expires: 8s, stamps: 1000}
reports:
  - {at: 0s, every: 3s, until: 34.8663s, bytes: 2500, urgent: true, subject: "position", nodes: [4, 0, 2]}
  - {at: 0s, every: 3s, until: 34.8663s, bytes: 2500, urgent: true, nodes: [2]}
  - {at: 0s, every: 2s, until: 34.8663s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 11.9593s, do: partition, nodes: [0]}
  - {at: 11.9593s, do: power_loss, nodes: [3]}
  - {at: 12.9571s, do: restart, nodes: [3], disk: empty}
  - {at: 13.4475s, do: promote, spare: 3}
  - {at: 27.8411s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [5, 6, 400], [0, 6, 400], [1, 3, 400], [2, 4, 400]]
---
stand_in: true
urgent_every: 50
retry_reports: 10
segment_packets: 256
quotas: {1: 2, 2: 2, 3: 2, 4: 2, 5: 2, 6: 2}
faults:
- {at: 2.0477s, do: reuse_key, node: 0}
- {at: 11.9593s, do: reuse_key_at_next_post, node: 0}
- {at: 17.4475s, do: retry_old, node: 0}
- {at: 21.4475s, do: retry_old, node: 0}
- {at: 31.8411s, do: retry_old, node: 0}
