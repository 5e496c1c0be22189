# The checker took a recovered update of one byte for another with the same byte.
name: "campaign-7755810"
seed: 7755810
duration: 41.0255s
nodes: 9
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1, 200]}
  - {at: 29.5476s, pps: 100, bytes: [100, 100]}
events:
  - {at: 313.5ms, do: snapshot, nodes: [0]}
  - {at: 1.8361s, do: power_loss, nodes: [0]}
  - {at: 8.9582s, do: restart, nodes: [0], disk: old}
  - {at: 14.4094s, do: power_loss, nodes: [0]}
  - {at: 14.4924s, do: restart, nodes: [0], disk: empty}
  - {at: 17.1729s, do: partition, nodes: [1, 6, 8, 7]}
  - {at: 18.5969s, do: corrupt, nodes: [4]}
  - {at: 20.21925s, do: promote, spare: 1}
  - {at: 23.6351s, do: restart, nodes: [4], disk: kept}
  - {at: 24.145s, do: partition, nodes: [0, 7, 1, 2]}
  - {at: 25.3552s, do: churn, for: 320.5ms, share: 0.2}
  - {at: 25.448325s, do: promote, spare: 0}
  - {at: 27.9565s, do: partition, nodes: [6, 5, 0, 7]}
  - {at: 28.30695s, do: promote, spare: 6}
  - {at: 29.3583s, do: heal}
  - {at: 29.3593s, do: heal}
  - {at: 35.3593s, do: promote}
positions: [[0, 0], [-524, -154], [106, 339], [-809, -49], [-8, 534], [-1050, -807], [-44, -696], [78, 221], [-367, -386]]
---
stand_in: true
faults:
- {at: 13.5964s, until: 24.4963s, do: full_disk, node: 8}
- {at: 10.2858s, until: 20.3277s, do: noise, node: 0}
