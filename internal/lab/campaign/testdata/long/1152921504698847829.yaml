name: "campaign-92000853"
seed: 92000853
duration: 24.8556s
nodes: 7
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, bytes: [1024, 1024], subjects: 150, removals: 0, expires: 1s}
files:
  - {at: 12.2564s, name: "map", bytes: 70000}
  - {at: 9.8211s, name: "plan", bytes: 100}
  - {at: 7.3216s, name: "plan", bytes: 70000}
events:
  - {at: 11.1099s, do: partition, nodes: [0]}
  - {at: 11.1099s, do: crash, nodes: [3]}
  - {at: 11.3715s, do: restart, nodes: [3], disk: empty}
  - {at: 11.4993s, do: promote, spare: 3}
  - {at: 23.4598s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [5, 6, 400], [0, 6, 400], [1, 3, 400], [2, 4, 400]]
---
stand_in: true
segment_packets: 256
quotas: {1: 2, 2: 2, 3: 2, 4: 2, 5: 2, 6: 2}
faults:
- {at: 1.6103s, do: reuse_key, node: 0}
- {at: 11.1099s, do: reuse_key_at_next_post, node: 0}
- {at: 15.4993s, do: retry_old, node: 0}
- {at: 19.4993s, do: retry_old, node: 0}
