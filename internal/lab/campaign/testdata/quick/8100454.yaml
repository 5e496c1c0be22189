# An emptied post's hole was filled bit by bit, and each bit cost two sweeps of pages.
name: "campaign-8100454"
seed: 8100454
duration: 34.5321s
nodes: 7
radio: {max_links: 4, latency: 20ms, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, bytes: [1024, 1024], subjects: 150, removals: 0.1, expires: 1s, stamps: 1000}
events:
  - {at: 12.3889s, do: partition, nodes: [0]}
  - {at: 12.3889s, do: crash, nodes: [3]}
  - {at: 12.7184s, do: restart, nodes: [3], disk: empty}
  - {at: 13.4078s, do: promote, spare: 3}
  - {at: 30.8396s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [5, 6, 400], [0, 6, 400], [1, 3, 400], [2, 4, 400]]
---
stand_in: true
segment_packets: 256
quotas: {1: 2, 2: 2, 3: 2, 4: 2, 5: 2, 6: 2}
faults:
- {at: 1.1891s, do: reuse_key, node: 0}
- {at: 12.3889s, do: reuse_key_at_next_post, node: 0}
- {at: 17.4078s, do: retry_old, node: 0}
- {at: 21.4078s, do: retry_old, node: 0}
