# The post did not wait for a tablet whose neighbours were shedding its next blocks.
name: "campaign-31001103"
seed: 31001103
duration: 1m53.6833s
nodes: 11
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 3, bytes: [1024, 1024]}
  - {at: 172ms, pps: 756, bytes: [1024, 1024]}
  - {at: 2.85s, pps: 3, bytes: [1024, 1024]}
  - {at: 10.237s, pps: 920, bytes: [1024, 1024]}
  - {at: 11.928s, pps: 3, bytes: [1024, 1024]}
  - {at: 26.146s, pps: 969, bytes: [1024, 1024]}
  - {at: 28.698s, pps: 3, bytes: [1024, 1024]}
  - {at: 38.742s, pps: 741, bytes: [1024, 1024]}
  - {at: 41.657s, pps: 3, bytes: [1024, 1024]}
  - {at: 55.637s, pps: 1011, bytes: [1024, 1024]}
  - {at: 58.093s, pps: 3, bytes: [1024, 1024]}
  - {at: 1m22.079s, pps: 1136, bytes: [1024, 1024]}
  - {at: 1m26.546s, pps: 3, bytes: [1024, 1024]}
  - {at: 1m38.141s, pps: 917, bytes: [1024, 1024]}
  - {at: 1m40.262s, pps: 3, bytes: [1024, 1024]}
  - {at: 1m48.392s, pps: 700, bytes: [1024, 1024]}
  - {at: 1m50.787s, pps: 3, bytes: [1024, 1024]}
events:
  - {at: 5.106775s, do: crash, nodes: [10]}
  - {at: 14.0109s, do: pause, nodes: [0]}
  - {at: 14.0193s, do: resume, nodes: [0]}
  - {at: 14.2978s, do: crash, nodes: [0]}
  - {at: 14.2988s, do: restart, nodes: [0], disk: kept}
  - {at: 20.4271s, do: restart, nodes: [10], disk: kept}
  - {at: 28.6813s, do: crash, nodes: [0]}
  - {at: 28.6823s, do: restart, nodes: [0], disk: kept}
  - {at: 28.6833s, do: heal}
links: [[2, 5, 400], [2, 8, 40], [5, 7, 400], [8, 9, 40], [1, 8, 222], [3, 5, 400], [2, 6, 249], [4, 8, 40], [3, 10, 93], [0, 10, 400], [1, 4, 400], [2, 9, 227], [6, 9, 244], [0, 9, 400], [1, 7, 400], [0, 4, 400], [7, 10, 40]]
---
stand_in: true
urgent_every: 50
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 4: 2, 5: 3, 6: 2, 7: 2, 10: 3}
faults:
- {at: 25.2827s, do: latest_reader, node: 3}
- {at: 1.5488s, until: 4.0131s, do: latest_reader, node: 0}
- {at: 3.3387s, do: export, node: 0, stick: 1}
- {at: 14.2978s, do: import, node: 0, stick: 1}
- {at: 28.6813s, do: import, node: 0, stick: 1}
- {at: 20.4271s, do: latest_reader, node: 10}
- {at: 23.5865s, until: 26.4346s, do: frozen_reader, node: 0}
