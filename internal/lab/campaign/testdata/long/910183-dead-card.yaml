# A tablet waited 15 s for its dead card, dated the last change too late, and slowed the post past the minute.
name: "campaign-4611686018428298087"
seed: 910183
duration: 1m44.7864s
nodes: 9
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 6.3675s, do: link, a: 1, b: 4, pps: 40, loss: 0.3}
  - {at: 13.0748s, do: churn, for: 357.6ms, share: 0.2}
  - {at: 14.2875s, do: link, a: 1, b: 4, pps: 40, loss: 0.01}
  - {at: 15.0491s, do: power_loss, nodes: [0]}
  - {at: 15.0491s, do: power_loss, nodes: [1]}
  - {at: 15.0491s, do: power_loss, nodes: [2]}
  - {at: 15.0491s, do: power_loss, nodes: [3]}
  - {at: 15.0491s, do: power_loss, nodes: [4]}
  - {at: 15.0491s, do: power_loss, nodes: [5]}
  - {at: 15.0491s, do: power_loss, nodes: [6]}
  - {at: 15.0491s, do: power_loss, nodes: [7]}
  - {at: 15.0491s, do: power_loss, nodes: [8]}
  - {at: 15.9913s, do: restart, nodes: [3], disk: kept}
  - {at: 16.275s, do: restart, nodes: [7], disk: kept}
  - {at: 16.4692s, do: restart, nodes: [0], disk: kept}
  - {at: 17.8494s, do: restart, nodes: [2], disk: kept}
  - {at: 17.8709s, do: restart, nodes: [5], disk: kept}
  - {at: 18.5168s, do: restart, nodes: [6], disk: kept}
  - {at: 18.7341s, do: restart, nodes: [1], disk: kept}
  - {at: 19.2046s, do: restart, nodes: [8], disk: kept}
  - {at: 19.7854s, do: restart, nodes: [4], disk: kept}
  - {at: 19.7864s, do: heal}
links: [[1, 4, 400], [4, 7, 40], [3, 7, 400], [4, 8, 40], [0, 4, 400], [1, 5, 40], [1, 6, 400], [2, 3, 400]]
---
stand_in: false
faults:
- {at: 12.4365s, until: 19.7854s, do: read_only_disk, node: 0}
- {at: 18.323s, until: 19.7854s, do: crowded_disk, node: 0, free: 0.2}
- {at: 2.7013s, until: 10.044s, do: latest_reader, node: 5}
- {at: 14.9202s, until: 19.7854s, do: crowded_disk, node: 0, free: 0.08}
- {at: 9.363s, do: dead_disk, node: 5}
- {at: 12.2948s, do: cut_file, node: 4, free: 0.9638113040589151, places: [0.15084170070279357]}
