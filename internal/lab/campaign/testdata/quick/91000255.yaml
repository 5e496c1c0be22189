# The simulator did not record that flipped bits had hit both copies of a report, which its node rightly called lost.
name: "campaign-91000255"
seed: 91000255
duration: 18.6065s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [100, 100]}
  - {at: 8.7021s, pps: max, bytes: [2000, 20000]}
reports:
  - {at: 0s, every: 10s, until: 18.6065s, bytes: 20000, urgent: false, nodes: [0, 1, 3]}
  - {at: 0s, every: 700ms, until: 18.6065s, bytes: 200, urgent: false, nodes: [3, 4]}
  - {at: 0s, every: 700ms, until: 18.6065s, bytes: 200, urgent: false, nodes: [0, 3]}
events:
  - {at: 1.0592s, do: corrupt, nodes: [0]}
  - {at: 1.2091s, do: restart, nodes: [0], disk: kept}
  - {at: 5.6345s, do: power_loss, nodes: [0, 2, 3, 4]}
  - {at: 10.6763s, do: partition, nodes: [0, 3, 4]}
  - {at: 10.7334s, do: heal}
  - {at: 13.3001s, do: restart, nodes: [0, 2, 3, 4], disk: kept}
  - {at: 13.3011s, do: heal}
links: [[3, 4, 400], [2, 4, 382], [0, 2, 234], [0, 1, 40]]
---
stand_in: true
faults:
- {at: 12.1508s, do: latest_reader, node: 1}
- {at: 6.3333s, until: 13.3001s, do: crowded_disk, node: 1, free: 0.2}
