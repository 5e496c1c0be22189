# A wiped spare is promoted. It fails if that takes an urgent report which a hole in its log may hide.
name: "campaign-1011"
seed: 1011
duration: 30.7237s
nodes: 7
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 3s, until: 30.7237s, bytes: 2500, urgent: true, nodes: [5]}
  - {at: 0s, every: 3s, until: 30.7237s, bytes: 2500, urgent: true, nodes: [5, 1, 2]}
events:
  - {at: 10.6545s, do: partition, nodes: [0]}
  - {at: 10.6545s, do: crash, nodes: [3]}
  - {at: 11.5114s, do: restart, nodes: [3], disk: empty}
  - {at: 11.9539s, do: promote, spare: 3}
  - {at: 27.47s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [5, 6, 400], [0, 6, 400], [1, 3, 400], [2, 4, 400]]
---
stand_in: true
segment_packets: 256
quotas: {1: 2, 2: 2, 3: 2, 4: 2, 5: 2, 6: 2}
faults:
- {at: 10.6545s, do: reuse_key_at_next_post, node: 0}
- {at: 15.9539s, do: retry_old, node: 0}
- {at: 19.9539s, do: retry_old, node: 0}
