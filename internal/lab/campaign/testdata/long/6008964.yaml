# The post planned a burst for a peak that its tablets' links could no longer bring.
name: "campaign-6008964"
seed: 6008964
duration: 1m57.5439s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 25, bytes: [1024, 1024]}
  - {at: 7.796s, pps: 1089, bytes: [1024, 1024]}
  - {at: 8.046s, pps: 25, bytes: [1024, 1024]}
  - {at: 43.844s, pps: 2683, bytes: [1024, 1024]}
  - {at: 44.094s, pps: 25, bytes: [1024, 1024]}
  - {at: 1m17.824s, pps: 1580, bytes: [1024, 1024]}
  - {at: 1m18.074s, pps: 25, bytes: [1024, 1024]}
  - {at: 1m49.759s, pps: 2895, bytes: [1024, 1024]}
  - {at: 1m50.009s, pps: 25, bytes: [1024, 1024]}
events:
  - {at: 2.6927s, do: snapshot, nodes: [0]}
  - {at: 6.8569s, do: power_loss, nodes: [0]}
  - {at: 9.0134s, do: restart, nodes: [0], disk: old}
  - {at: 11.5664s, do: partition, nodes: [4, 1, 2]}
  - {at: 14.035525s, do: promote, spare: 4}
  - {at: 16.5052s, do: partition, nodes: [1, 4, 2]}
  - {at: 17.1188s, do: link, a: 1, b: 2, pps: 0, loss: 0.7}
  - {at: 17.195025s, do: promote, spare: 1}
  - {at: 17.4913s, do: link, a: 1, b: 2, pps: 400, loss: 0.01}
  - {at: 19.2402s, do: partition, nodes: [4, 1, 2]}
  - {at: 21.065875s, do: promote, spare: 4}
  - {at: 26.5439s, do: heal}
  - {at: 32.5439s, do: promote}
links: [[3, 4, 200], [1, 4, 200], [1, 2, 200], [0, 2, 200], [2, 4, 200], [2, 3, 200]]
---
stand_in: false
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 4: 2}
faults:
- {at: 24.1684s, until: 24.4103s, do: one_way, node: 2, peer: 4}
- {at: 9.2248s, until: 16.7507s, do: crowded_disk, node: 1, free: 0.2}
- {at: 3.1285s, do: latest_reader, node: 4}
