# Tablets took turns to shed, and the last went by a proof that the post had given before it lost the file.
name: "campaign-4611686018470403057"
seed: 43015153
duration: 35.1346s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
  - {at: 18.0747s, pps: 30, bytes: [1024, 1024]}
  - {at: 25.5497s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 12.6783s, do: link, a: 1, b: 4, pps: 40, loss: 0.3}
  - {at: 12.9028s, do: link, a: 1, b: 4, pps: 400, loss: 0}
  - {at: 13.9895s, do: pause, nodes: [0]}
  - {at: 23.4268s, do: resume, nodes: [0]}
  - {at: 28.909s, do: heal}
positions: [[0, 0], [539, -410], [530, 23], [1011, -456], [1390, -1012]]
---
stand_in: true
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 4: 2}
faults:
- {at: 21.6684s, until: 28.908s, do: read_only_disk, node: 0}
- {at: 24.6682s, until: 25.1076s, do: read_only_disk, node: 0}
- {at: 1.1394s, until: 1.5622s, do: frozen_reader, node: 0}
- {at: 27.395s, do: cut_file, node: 0, free: 0.7435835271236317, places: [-3]}
- {at: 16.9043s, do: cut_file, node: 0, free: 0.8857903374439822, places: [-2]}
- {at: 13.8626s, do: cut_file, node: 0, places: [-3]}
