# A spare lost power between saving a forced term and leading it, so the simulator had no record of that term.
name: "campaign-95000406"
seed: 95000406
duration: 42.8401s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 10, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, nodes: [4]}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [2, 1, 3]}
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [1, 4, 2]}
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 5.2146s, do: power_loss, nodes: [0]}
  - {at: 8.4618s, do: partition, nodes: [0]}
  - {at: 10.0039s, do: restart, nodes: [0], disk: kept}
  - {at: 10.0086s, do: partition, nodes: [1, 3, 2]}
  - {at: 10.252s, do: heal}
  - {at: 10.7377s, do: power_loss, nodes: [1, 3]}
  - {at: 10.7377s, do: restart, nodes: [2], disk: empty}
  - {at: 10.7377s, do: heal}
  - {at: 25.7461s, do: link, a: 4, b: 2, pps: 0}
  - {at: 25.7461s, do: link, a: 4, b: 3, pps: 0}
  - {at: 25.7461s, do: link, a: 4, b: 0, pps: 400}
  - {at: 25.9812s, do: power_loss, nodes: [4]}
  - {at: 26.1025s, do: restart, nodes: [4], disk: kept}
  - {at: 30.0047s, do: link, a: 4, b: 2, pps: 40}
  - {at: 30.0047s, do: link, a: 4, b: 3, pps: 286}
  - {at: 31.344s, do: pause, nodes: [4]}
  - {at: 36.3389s, do: resume, nodes: [4]}
  - {at: 37.8391s, do: restart, nodes: [1, 3], disk: kept}
  - {at: 37.8401s, do: heal}
  - {at: 37.8401s, do: crash, nodes: [0]}
spares: [1, 3, 4]
links: [[0, 3, 352], [2, 3, 400], [3, 4, 123], [1, 4, 40], [0, 2, 400], [0, 1, 400], [0, 4, 400], [1, 3, 400], [1, 2, 400]]
---
stand_in: true
faults:
- {at: 14.252s, do: retry_old, node: 0}
- {at: 18.252s, do: retry_old, node: 0}
- {at: 14.7377s, do: retry_old, node: 0}
- {at: 18.7377s, do: retry_old, node: 0}
- {at: 41.8401s, do: retry_old, node: 0}
