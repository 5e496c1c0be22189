name: "campaign-2251799813685961"
seed: 2251799813685961
duration: 1m51.2296s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, feed: "generated-mixed"}
  - {at: 10.6627s, pps: max, bytes: [1000, 1050]}
  - {at: 26.2296s, pps: 150, bytes: [1024, 1024]}
events:
  - {at: 1.07775s, do: snapshot, nodes: [2]}
  - {at: 2.261475s, do: power_loss, nodes: [4]}
  - {at: 3.0226s, do: churn, for: 5.5344s, share: 0.05}
  - {at: 3.5499s, do: churn, for: 481.7ms, share: 0.05}
  - {at: 9.0459s, do: restart, nodes: [4], disk: kept}
  - {at: 10.3101s, do: power_loss, nodes: [0]}
  - {at: 10.3101s, do: power_loss, nodes: [1]}
  - {at: 10.3101s, do: power_loss, nodes: [2]}
  - {at: 10.3101s, do: power_loss, nodes: [3]}
  - {at: 10.3101s, do: power_loss, nodes: [4]}
  - {at: 10.3666s, do: restart, nodes: [3], disk: kept}
  - {at: 10.5071s, do: restart, nodes: [4], disk: kept}
  - {at: 10.5964s, do: restart, nodes: [2], disk: kept}
  - {at: 10.5974s, do: restart, nodes: [0], disk: kept}
  - {at: 10.6531s, do: restart, nodes: [1], disk: kept}
  - {at: 13.7449s, do: power_loss, nodes: [2]}
  - {at: 16.306s, do: restart, nodes: [2], disk: old}
  - {at: 23.3771s, do: churn, for: 2.8515s, share: 0.2}
  - {at: 26.2296s, do: heal}
  - {at: 26.2296s, do: crash, nodes: [3]}
observers: [4]
links: [[0, 3, 291], [0, 2, 400], [0, 1, 400], [1, 3, 400], [0, 4, 40]]
---
stand_in: true
faults:
- {at: 9.0459s, do: latest_reader, node: 4}
- {at: 61.1ms, until: 250.9ms, do: full_disk, node: 3}
