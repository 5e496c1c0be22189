# A cut-off node's export brought a revocation that hid the post's updates on the stick.
name: "campaign-770391"
seed: 770391
duration: 30.3581s
nodes: 5
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1000, 1050]}
events:
  - {at: 8.1532s, do: partition, nodes: [0, 1]}
  - {at: 8.3392s, do: partition, nodes: [0]}
  - {at: 13.3823s, do: partition, nodes: [2, 3, 1]}
  - {at: 14.52455s, do: promote, spare: 2}
  - {at: 14.9857s, do: crash, nodes: [3]}
  - {at: 14.9979s, do: restart, nodes: [3], disk: empty}
  - {at: 15.6668s, do: heal}
  - {at: 19.5366s, do: heal}
  - {at: 21.0355s, do: crash, nodes: [1]}
  - {at: 21.0365s, do: heal}
  - {at: 27.0365s, do: promote}
links: [[2, 3, 200], [1, 3, 200], [0, 1, 200], [1, 4, 200]]
---
stand_in: true
segment_packets: 128
quotas: {0: 2, 1: 3, 2: 6, 3: 6}
faults:
- {at: 13.3823s, do: reuse_key, node: 0}
- {at: 14.1438s, do: reuse_key_at_next_post, node: 0}
- {at: 15.6668s, do: reuse_key, node: 0}
- {at: 8.1542s, do: usurp, node: 1}
- {at: 8.1532s, do: revoke, node: 1}
- {at: 21.0355s, do: revoke, node: 1}
- {at: 14.7346s, until: 20.8365s, do: frozen_reader, node: 0}
- {at: 6.8114s, until: 8.3981s, do: failing_opens, node: 0, every: 2}
- {at: 3.9936s, until: 4.2303s, do: failing_opens, node: 2, every: 10}
- {at: 18.52455s, do: retry_old, node: 0}
- {at: 22.52455s, do: retry_old, node: 0}
- {at: 19.6668s, do: retry_old, node: 0}
- {at: 23.6668s, do: retry_old, node: 0}
- {at: 23.5366s, do: retry_old, node: 0}
- {at: 27.5366s, do: retry_old, node: 0}
- {at: 25.0365s, do: retry_old, node: 0}
- {at: 29.0365s, do: retry_old, node: 0}
