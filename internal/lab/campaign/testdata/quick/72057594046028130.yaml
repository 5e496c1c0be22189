# A tablet with a dead disk fetched an order only to answer, and was listed before any reader could have it.
name: "campaign-72057594046028130"
seed: 72057594046028130
duration: 45.3781s
nodes: 8
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [1024, 1024]}
  - {at: 13.7639s, pps: 2, bytes: [1024, 1024]}
  - {at: 37.6952s, pps: 30, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 2.5772s, until: 29.14505s, bytes: 5000, urgent: true, subject: "sos", nodes: [3]}
  - {at: 0s, every: 5.1641s, until: 29.24255s, bytes: 60, urgent: false, subject: "at", nodes: [3]}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [3, 0]}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [5, 0]}
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [5, 0]}
events:
  - {at: 2.5085s, do: snapshot, nodes: [3]}
  - {at: 3.8432s, do: partition, nodes: [3, 1, 0, 2]}
  - {at: 6.140775s, do: promote, spare: 3}
  - {at: 9.0383s, do: power_loss, nodes: [3]}
  - {at: 9.5511s, do: partition, nodes: [2, 3, 4, 0]}
  - {at: 10.667s, do: restart, nodes: [3], disk: old}
  - {at: 10.82355s, do: promote, spare: 2}
  - {at: 11.6628s, do: partition, nodes: [2, 4, 3, 5]}
  - {at: 12.5961s, do: heal}
  - {at: 13.0335s, do: heal}
  - {at: 14.6409s, do: heal}
  - {at: 16.0454s, do: snapshot, nodes: [3]}
  - {at: 16.45755s, do: promote, spare: 2}
  - {at: 21.2523s, do: heal}
  - {at: 29.1818s, do: partition, nodes: [3]}
  - {at: 30.1212s, do: power_loss, nodes: [3]}
  - {at: 30.4778s, do: crash, nodes: [3]}
  - {at: 30.782s, do: partition, nodes: [3]}
  - {at: 31.0405s, do: restart, nodes: [3], disk: old}
  - {at: 31.8351s, do: restart, nodes: [3], disk: kept}
  - {at: 32.3545s, do: heal}
  - {at: 38.3545s, do: promote}
links: [[1, 3, 80], [3, 7, 80], [0, 3, 80], [2, 3, 80], [2, 4, 80], [5, 7, 80], [6, 7, 80], [4, 5, 80]]
---
stand_in: true
urgent_every: 3
segment_packets: 2048
quotas: {0: 2, 1: 3, 2: 2, 3: 6, 4: 6, 5: 3, 6: 2, 7: 3}
faults:
- {at: 18.7718s, until: 18.8171s, do: noise, node: 0}
- {at: 11.6628s, do: reuse_key, node: 0}
- {at: 14.8593s, do: reuse_key_at_next_post, node: 0}
- {at: 21.2523s, do: reuse_key, node: 0}
- {at: 11.9887s, do: dead_disk, node: 1}
- {at: 9.551s, until: 9.5985s, do: dead_disk, node: 3}
- {at: 10.140775s, do: retry_old, node: 0}
- {at: 14.140775s, do: retry_old, node: 0}
- {at: 14.82355s, do: retry_old, node: 0}
- {at: 18.82355s, do: retry_old, node: 0}
- {at: 16.5961s, do: retry_old, node: 0}
- {at: 20.5961s, do: retry_old, node: 0}
- {at: 17.0335s, do: retry_old, node: 0}
- {at: 21.0335s, do: retry_old, node: 0}
- {at: 18.6409s, do: retry_old, node: 0}
- {at: 22.6409s, do: retry_old, node: 0}
- {at: 20.45755s, do: retry_old, node: 0}
- {at: 24.45755s, do: retry_old, node: 0}
- {at: 25.2523s, do: retry_old, node: 0}
- {at: 29.2523s, do: retry_old, node: 0}
- {at: 36.3545s, do: retry_old, node: 0}
- {at: 40.3545s, do: retry_old, node: 0}
- {at: 42.3545s, do: retry_old, node: 0}
