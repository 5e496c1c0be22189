# A reader of the latest was placed after packets that only the post had. The post lost them, and the reader was told of a branch.
name: "campaign-20"
seed: 20
duration: 37.0023s
nodes: 4
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
  - {at: 15.9394s, pps: 100, bytes: [1024, 1024]}
  - {at: 27.8414s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 6.81865s, do: power_loss, nodes: [0]}
  - {at: 7.9363s, do: crash, nodes: [0]}
  - {at: 8.3179s, do: restart, nodes: [0], disk: empty}
  - {at: 24.4336s, do: pause, nodes: [2]}
  - {at: 24.6732s, do: resume, nodes: [2]}
  - {at: 27.2746s, do: restart, nodes: [0], disk: kept}
  - {at: 29.7073s, do: heal}
links: [[0, 3, 400], [0, 1, 400], [0, 2, 400]]
---
stand_in: true
urgent_every: 3
faults:
- {at: 5.8885s, until: 6.1902s, do: full_disk, node: 0}
- {at: 5.1614s, until: 5.2865s, do: failing_syncs, node: 1, every: 2}
- {at: 27.2746s, do: latest_reader, node: 0}
- {at: 24.4459s, do: cut_file, node: 2, places: [0.18675030457947184]}
- {at: 27.8861s, do: cut_file, node: 0, free: 0.4268429346030538, places: [0.35593660320180787]}
