# A post with a damaged log marked updates as recovered, with no branch.
name: "campaign-81003650"
seed: 81003650
duration: 24.6995s
nodes: 5
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1, 200]}
  - {at: 22.0907s, pps: 300, bytes: [1000, 1050]}
events:
  - {at: 414.5ms, do: snapshot, nodes: [2]}
  - {at: 4.1103s, do: power_loss, nodes: [2]}
  - {at: 6.6309s, do: link, a: 0, b: 1, pps: 40, loss: 0.3}
  - {at: 7.0642s, do: link, a: 0, b: 1, pps: 400, loss: 0}
  - {at: 9.0885s, do: partition, nodes: [0]}
  - {at: 14.9044s, do: restart, nodes: [2], disk: old}
  - {at: 15.7696s, do: crash, nodes: [0]}
  - {at: 15.9684s, do: restart, nodes: [0], disk: kept}
  - {at: 17.5077s, do: corrupt, nodes: [0]}
  - {at: 18.7442s, do: heal}
  - {at: 23.2586s, do: heal}
links: [[2, 4, 237], [0, 4, 160], [2, 3, 400], [1, 4, 49], [0, 1, 40], [0, 2, 400], [1, 2, 400]]
---
stand_in: true
faults:
- {at: 9.8936s, do: latest_reader, node: 4}
- {at: 3.5232s, until: 3.8578s, do: one_way, node: 2, peer: 1}
