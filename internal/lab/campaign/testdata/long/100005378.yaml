name: "campaign-100005378"
seed: 100005378
duration: 1m46.6317s
nodes: 6
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
  - {at: 10.848s, pps: 20, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [4, 1, 2]}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [2, 5, 1]}
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [1, 2, 0]}
events:
  - {at: 9.4609s, do: partition, nodes: [4, 2, 3]}
  - {at: 15.4587s, do: promote, spare: 4}
  - {at: 16.4378s, do: power_loss, nodes: [0]}
  - {at: 16.8919s, do: restart, nodes: [0], disk: empty}
  - {at: 17.8838s, do: promote}
  - {at: 21.4565s, do: heal}
  - {at: 21.6317s, do: heal}
spares: [1]
positions: [[0, 0], [-765, 702], [-275, -825], [-199, -74], [-470, -136], [51, -122]]
---
stand_in: true
segment_packets: 128
quotas: {0: 6, 1: 2, 2: 2, 3: 2, 4: 2, 5: 2}
faults:
- {at: 1.1189s, until: 1.3122s, do: failing_writes, node: 0, every: 1}
- {at: 9.4609s, do: reuse_key, node: 0}
- {at: 13.459433333s, do: reuse_key_at_next_post, node: 0}
- {at: 21.4565s, do: reuse_key, node: 0}
- {at: 18.6018s, do: cut_file, node: 3, free: 0.7575104334305065, places: [1.9812081981652112]}
- {at: 20.6061s, do: cut_file, node: 3, places: [0.2855690275178049]}
- {at: 13.0351s, do: cut_file, node: 3, free: 0.22553559379623134, places: [1.860940884081568]}
- {at: 19.4587s, do: retry_old, node: 0}
- {at: 23.4587s, do: retry_old, node: 0}
- {at: 21.8838s, do: retry_old, node: 0}
- {at: 25.8838s, do: retry_old, node: 0}
- {at: 25.4565s, do: retry_old, node: 0}
- {at: 29.4565s, do: retry_old, node: 0}
- {at: 25.6317s, do: retry_old, node: 0}
- {at: 29.6317s, do: retry_old, node: 0}
