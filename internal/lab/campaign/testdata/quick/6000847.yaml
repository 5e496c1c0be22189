# The post ran 2,400 packets ahead of a witness behind a link of 40, which then took over a minute to accept them.
name: "campaign-6000847"
seed: 6000847
duration: 24.9073s
nodes: 5
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 4.448825s, do: power_loss, nodes: [2]}
  - {at: 12.379s, do: partition, nodes: [0, 4]}
  - {at: 12.4358s, do: heal}
  - {at: 12.8464s, do: corrupt, nodes: [4]}
  - {at: 13.057s, do: restart, nodes: [4], disk: kept}
  - {at: 17.7953s, do: restart, nodes: [2], disk: kept}
  - {at: 21.3067s, do: heal}
  - {at: 21.3067s, do: power_loss, nodes: [3]}
links: [[0, 4, 400], [0, 1, 40], [1, 3, 400], [2, 3, 400], [0, 3, 400]]
---
stand_in: true
faults:
- {at: 14.7754s, until: 15.1084s, do: one_way, node: 0, peer: 3}
- {at: 17.7953s, until: 17.8719s, do: latest_reader, node: 2}
- {at: 8.2766s, until: 8.757s, do: one_way, node: 3, peer: 2}
- {at: 9.3037s, until: 9.5033s, do: full_disk, node: 2}
- {at: 16.9448s, until: 17.1621s, do: crowded_disk, node: 0, free: 0.08}
