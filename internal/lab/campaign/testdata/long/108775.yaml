# With its second witness gone, the post numbered 1,700 packets that it could not accept, and a slow tablet ended 195 s behind.
name: "campaign-108775"
seed: 108775
duration: 1m46.2017s
nodes: 4
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
  - {at: 14.1324s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 626.475ms, do: crash, nodes: [0]}
  - {at: 992ms, do: snapshot, nodes: [2]}
  - {at: 2.5059s, do: restart, nodes: [0], disk: kept}
  - {at: 4.8249s, do: crash, nodes: [2]}
  - {at: 5.8719s, do: churn, for: 487.1ms, share: 0.5}
  - {at: 9.8589s, do: partition, nodes: [3]}
  - {at: 10.4152s, do: power_loss, nodes: [3]}
  - {at: 10.551s, do: restart, nodes: [3], disk: empty}
  - {at: 16.5008s, do: restart, nodes: [2], disk: old}
  - {at: 20.1483s, do: link, a: 2, b: 3, pps: 400, loss: 0}
  - {at: 20.5854s, do: link, a: 2, b: 3, pps: 40, loss: 0.01}
  - {at: 20.8861s, do: heal}
  - {at: 21.2017s, do: heal}
links: [[0, 1, 400], [0, 3, 400], [2, 3, 400]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 2.5059s, do: latest_reader, node: 0}
