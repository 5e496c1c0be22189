# A later release's field made each mark too long to ride beside data, so marks took a third of a slow link.
name: "campaign-7710547"
seed: 7710547
duration: 1m37.6762s
nodes: 14
radio: {max_links: 4, latency: 20ms, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1, 200]}
events:
  - {at: 3.2531s, do: churn, for: 388.9ms, share: 0.2}
  - {at: 5.2577s, do: power_loss, nodes: [0]}
  - {at: 5.2577s, do: power_loss, nodes: [1]}
  - {at: 5.2577s, do: power_loss, nodes: [2]}
  - {at: 5.2577s, do: power_loss, nodes: [3]}
  - {at: 5.2577s, do: power_loss, nodes: [4]}
  - {at: 5.2577s, do: power_loss, nodes: [5]}
  - {at: 5.2577s, do: power_loss, nodes: [6]}
  - {at: 5.2577s, do: power_loss, nodes: [7]}
  - {at: 5.2577s, do: power_loss, nodes: [8]}
  - {at: 5.2577s, do: power_loss, nodes: [9]}
  - {at: 5.2577s, do: power_loss, nodes: [10]}
  - {at: 5.2577s, do: power_loss, nodes: [11]}
  - {at: 5.2577s, do: power_loss, nodes: [12]}
  - {at: 5.2577s, do: power_loss, nodes: [13]}
  - {at: 5.2892s, do: restart, nodes: [3], disk: kept}
  - {at: 5.8309s, do: restart, nodes: [0], disk: kept}
  - {at: 6.4992s, do: restart, nodes: [4], disk: kept}
  - {at: 6.5489s, do: partition, nodes: [0]}
  - {at: 6.6809s, do: heal}
  - {at: 7.1675s, do: restart, nodes: [8], disk: kept}
  - {at: 7.2475s, do: restart, nodes: [6], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [1], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [2], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [5], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [7], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [9], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [10], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [11], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [12], disk: kept}
  - {at: 7.7543s, do: restart, nodes: [13], disk: kept}
  - {at: 9.7907s, do: corrupt, nodes: [6]}
  - {at: 9.8904s, do: restart, nodes: [6], disk: kept}
  - {at: 12.6762s, do: heal}
links: [[8, 12, 40], [0, 12, 400], [0, 1, 40], [1, 2, 400], [2, 5, 203], [5, 10, 400], [4, 10, 40], [4, 13, 189], [11, 13, 400], [7, 11, 40], [3, 7, 40], [3, 6, 40], [6, 9, 400]]
---
stand_in: true
mix_releases: true
urgent_every: 3
