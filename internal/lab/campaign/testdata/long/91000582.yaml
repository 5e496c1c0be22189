# The checker asked a tablet, alone on an old disk, for a state as far as its reader had once been.
name: "campaign-91000582"
seed: 91000582
duration: 1m36.2342s
nodes: 3
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 280, bytes: [1024, 1024]}
  - {at: 15.262s, pps: 0, bytes: [1024, 1024]}
  - {at: 33.236s, pps: 0, bytes: [1024, 1024]}
  - {at: 1m4.821s, pps: 0, bytes: [1024, 1024]}
  - {at: 1m14.667s, pps: 280, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [0, 1, 2]}
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [0]}
events:
  - {at: 2.10965s, do: snapshot, nodes: [1]}
  - {at: 3.7998s, do: churn, for: 4.1599s, share: 0.5}
  - {at: 4.773s, do: partition, nodes: [0, 2]}
  - {at: 6.1356s, do: power_loss, nodes: [1]}
  - {at: 6.8563s, do: pause, nodes: [0]}
  - {at: 6.8605s, do: partition, nodes: [1]}
  - {at: 7.1808s, do: resume, nodes: [0]}
  - {at: 9.3963s, do: restart, nodes: [1], disk: old}
  - {at: 11.2332s, do: heal}
  - {at: 11.2332s, do: heal}
  - {at: 11.2342s, do: heal}
  - {at: 11.2342s, do: power_loss, nodes: [0]}
links: [[0, 1, 400], [0, 2, 400]]
---
stand_in: false
urgent_every: 3
faults:
- {at: 617.1ms, until: 11.2332s, do: noise, node: 0}
- {at: 5.0567s, until: 11.2332s, do: dead_disk, node: 0}
- {at: 2.7958s, do: cut_file, node: 0, free: 0.9585501096481127, places: [1.7001669166404334]}
- {at: 9.0076s, until: 11.2332s, do: failing_opens, node: 0, every: 10}
