name: "campaign-9910332"
seed: 9910332
duration: 23.6181s
nodes: 5
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 16, bytes: [1024, 1024]}
events:
  - {at: 1.66035s, do: power_loss, nodes: [1]}
  - {at: 5.5675s, do: partition, nodes: [1, 2, 4]}
  - {at: 6.0409s, do: partition, nodes: [4, 1, 2]}
  - {at: 6.6414s, do: restart, nodes: [1], disk: kept}
  - {at: 6.89s, do: power_loss, nodes: [0, 1]}
  - {at: 7.0282s, do: restart, nodes: [0, 1], disk: kept}
  - {at: 7.3158s, do: promote, spare: 1}
  - {at: 7.67085s, do: promote, spare: 4}
  - {at: 7.8073s, do: crash, nodes: [2]}
  - {at: 8.541s, do: partition, nodes: [4, 1, 2]}
  - {at: 9.1493s, do: partition, nodes: [3, 2, 0]}
  - {at: 9.1578s, do: promote, spare: 4}
  - {at: 10.00215s, do: promote, spare: 3}
  - {at: 11.0364s, do: partition, nodes: [1, 4, 2]}
  - {at: 11.79855s, do: promote, spare: 1}
  - {at: 12.5607s, do: restart, nodes: [2], disk: kept}
  - {at: 12.5607s, do: heal}
  - {at: 12.5617s, do: heal}
  - {at: 18.5617s, do: promote}
links: [[0, 2, 200], [1, 2, 200], [2, 3, 200], [1, 4, 200]]
---
stand_in: true
urgent_every: 3
segment_packets: 1024
quotas: {0: 2, 1: 2, 2: 3, 4: 3}
faults:
- {at: 6.6414s, do: latest_reader, node: 1}
- {at: 11.0364s, do: reuse_key, node: 0}
- {at: 11.5445s, do: reuse_key_at_next_post, node: 0}
- {at: 12.5607s, do: reuse_key, node: 0}
- {at: 8.6822s, until: 12.5607s, do: failing_syncs, node: 3, every: 2}
- {at: 8.6822s, until: 12.5607s, do: full_disk, node: 0}
- {at: 8.6822s, until: 12.5607s, do: full_disk, node: 0}
- {at: 8.6822s, until: 12.5607s, do: full_disk, node: 0}
- {at: 8.6822s, until: 12.5607s, do: full_disk, node: 0}
- {at: 11.4486s, until: 12.5607s, do: crowded_disk, node: 3, free: 0.02}
- {at: 5.1321s, until: 7.7965s, do: frozen_reader, node: 0}
- {at: 8.3294s, do: dead_disk, node: 2}
- {at: 10.3245s, until: 12.5607s, do: failing_reads, node: 0, every: 1}
- {at: 11.3158s, do: retry_old, node: 0}
- {at: 15.3158s, do: retry_old, node: 0}
- {at: 11.67085s, do: retry_old, node: 0}
- {at: 15.67085s, do: retry_old, node: 0}
- {at: 13.1578s, do: retry_old, node: 0}
- {at: 17.1578s, do: retry_old, node: 0}
- {at: 14.00215s, do: retry_old, node: 0}
- {at: 18.00215s, do: retry_old, node: 0}
- {at: 15.79855s, do: retry_old, node: 0}
- {at: 19.79855s, do: retry_old, node: 0}
- {at: 16.5607s, do: retry_old, node: 0}
- {at: 20.5607s, do: retry_old, node: 0}
- {at: 16.5617s, do: retry_old, node: 0}
- {at: 20.5617s, do: retry_old, node: 0}
- {at: 22.5617s, do: retry_old, node: 0}
