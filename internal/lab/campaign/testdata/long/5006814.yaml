# A gap of a few blocks was filled late, after a prefix that fell was taken for a new fault.
name: "campaign-5006814"
seed: 5006814
duration: 1m59.3239s
nodes: 8
radio: {max_links: 4, latency: 20ms, jitter: 5ms, loss: 0.05, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 4.387625s, do: power_loss, nodes: [5]}
  - {at: 4.653s, do: power_loss, nodes: [6]}
  - {at: 5.841s, do: partition, nodes: [0, 3, 7]}
  - {at: 5.95025s, do: promote, spare: 5}
  - {at: 6.0595s, do: heal}
  - {at: 15.279s, do: partition, nodes: [2, 7, 4, 3]}
  - {at: 17.482725s, do: promote, spare: 2}
  - {at: 17.5505s, do: restart, nodes: [5], disk: kept}
  - {at: 18.612s, do: restart, nodes: [6], disk: kept}
  - {at: 25.6474s, do: partition, nodes: [3, 1, 6, 5]}
  - {at: 26.316275s, do: promote, spare: 3}
  - {at: 28.3229s, do: heal}
  - {at: 28.3239s, do: heal}
  - {at: 34.3239s, do: promote}
links: [[2, 4, 80], [4, 5, 80], [5, 6, 80], [3, 6, 80], [0, 4, 80], [2, 7, 80], [1, 3, 80], [3, 7, 80], [3, 5, 80], [2, 6, 80]]
---
stand_in: true
segment_packets: 128
quotas: {0: 3, 1: 2, 3: 2, 5: 2, 6: 3, 7: 2}
faults:
- {at: 17.5505s, do: latest_reader, node: 5}
- {at: 12.295s, until: 12.4666s, do: full_disk, node: 0}
- {at: 16.7852s, until: 19.7542s, do: one_way, node: 3, peer: 1}
- {at: 24.6561s, until: 24.9299s, do: one_way, node: 7, peer: 2}
- {at: 2.2397s, until: 2.322s, do: crowded_disk, node: 5, free: 0.5}
- {at: 9.7819s, until: 14.5768s, do: one_way, node: 7, peer: 3}
- {at: 3.7092s, do: rot, node: 4, places: [0.6535703489380291, 0.2868154237859246, 0.36851690385143476]}
- {at: 7.4645s, until: 11.9721s, do: crowded_disk, node: 2, free: 0.5}
- {at: 18.612s, do: latest_reader, node: 6}
- {at: 25.5603s, until: 28.3229s, do: frozen_reader, node: 6}
