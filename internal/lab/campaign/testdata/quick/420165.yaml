name: "campaign-420165"
seed: 420165
duration: 18.1316s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 50, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 3s, until: 18.1316s, bytes: 40, urgent: true, nodes: [2, 4, 1]}
  - {at: 0s, every: 2s, until: 18.1316s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 2s, until: 18.1316s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 31.35ms, do: snapshot, nodes: [4]}
  - {at: 94.4ms, do: crash, nodes: [4]}
  - {at: 1.937s, do: partition, nodes: [0]}
  - {at: 4.3623s, do: restart, nodes: [4], disk: old}
  - {at: 6.3896s, do: heal}
  - {at: 10.8455s, do: crash, nodes: [1, 2]}
  - {at: 12.7466s, do: partition, nodes: [1, 4, 2]}
  - {at: 14.1369s, do: promote, spare: 1}
  - {at: 15.5272s, do: restart, nodes: [1, 2], disk: kept}
  - {at: 15.5272s, do: heal}
  - {at: 15.5282s, do: heal}
links: [[3, 4, 80], [2, 4, 80], [0, 3, 80], [1, 4, 80]]
---
stand_in: true
urgent_every: 50
segment_packets: 2048
quotas: {0: 3, 1: 3, 2: 6, 3: 3, 4: 2}
faults:
- {at: 6.1696s, until: 15.5272s, do: one_way, node: 3, peer: 4}
- {at: 11.3374s, until: 15.5272s, do: noise, node: 0}
- {at: 11.1537s, until: 11.2378s, do: failing_syncs, node: 0, every: 2}
- {at: 1.4813s, until: 1.7319s, do: read_only_disk, node: 0}
- {at: 12.7466s, do: reuse_key, node: 0}
- {at: 13.673466666s, do: reuse_key_at_next_post, node: 0}
- {at: 15.5272s, do: reuse_key, node: 0}
- {at: 6.1714s, until: 6.597s, do: failing_reads, node: 0, every: 2}
- {at: 4.2742s, do: cut_file, node: 2, free: 0.9280603662578935, places: [1.442785646659685]}
