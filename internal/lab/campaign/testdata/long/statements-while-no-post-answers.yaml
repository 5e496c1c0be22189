# The checker allowed no statement to a run that had heard news, though no post had told it so.
name: "campaign-2305843009305695498"
seed: 2305843009305695498
duration: 31.3366s
nodes: 11
radio: {max_links: 5, latency: 2ms, jitter: 5ms, loss: 0, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 55, bytes: [1024, 1024], subjects: 40, removals: 0.5, expires: 8s}
reports:
  - {at: 0s, every: 10s, until: 31.3366s, bytes: 20000, urgent: false, nodes: [2, 3, 5]}
  - {at: 0s, every: 700ms, until: 31.3366s, bytes: 200, urgent: false, nodes: [0, 10, 7]}
  - {at: 0s, every: 3s, until: 31.3366s, bytes: 40, urgent: true, subject: "position", nodes: [10, 1, 9]}
  - {at: 0s, every: 700ms, until: 31.3366s, bytes: 200, urgent: false, nodes: [4]}
events:
  - {at: 3.2701s, do: pause, nodes: [2]}
  - {at: 4.5616s, do: partition, nodes: [0, 8]}
  - {at: 11.7925s, do: heal}
  - {at: 13.3949s, do: link, a: 0, b: 3, pps: 400, loss: 0.7}
  - {at: 13.4322s, do: link, a: 0, b: 3, pps: 400, loss: 0}
  - {at: 13.5913s, do: resume, nodes: [2]}
  - {at: 23.098s, do: power_loss, nodes: [1]}
  - {at: 24.3654s, do: restart, nodes: [1], disk: kept}
  - {at: 28.4557s, do: heal}
  - {at: 28.4557s, do: power_loss, nodes: [0]}
cells:
  - {nodes: [2, 5, 6, 7, 8, 9, 10], pps: 400, queue: 100,
     group: {pps: 200, loss: 0.3, hold: 100ms, deaf: []}}
links: [[2, 3, 129], [0, 2, 168], [0, 4, 400], [0, 1, 400], [0, 3, 400]]
---
stand_in: false
urgent_every: 50
faults:
- {at: 2.3745s, until: 5.1636s, do: crowded_disk, node: 0, free: 0.2}
- {at: 4.6442s, until: 16.168s, do: failing_syncs, node: 0, every: 10}
