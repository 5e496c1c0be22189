# The checker did not see a branch whose newer side had no updates yet.
name: "campaign-7740024"
seed: 7740024
duration: 23.547s
nodes: 6
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1, 200]}
events:
  - {at: 3.1011s, do: partition, nodes: [5, 0, 4]}
  - {at: 3.9693s, do: power_loss, nodes: [2, 4]}
  - {at: 4.604425s, do: promote, spare: 5}
  - {at: 4.6644s, do: partition, nodes: [0, 2, 3]}
  - {at: 5.0145s, do: restart, nodes: [2, 4], disk: kept}
  - {at: 6.7037s, do: promote, spare: 0}
  - {at: 9.9971s, do: partition, nodes: [1, 4, 5]}
  - {at: 10.2541s, do: promote, spare: 1}
  - {at: 11.3677s, do: promote}
  - {at: 11.3677s, do: partition, nodes: [0, 4]}
  - {at: 12.8216s, do: heal}
  - {at: 13.1952s, do: crash, nodes: [4]}
  - {at: 13.1962s, do: heal}
  - {at: 19.1962s, do: promote}
links: [[1, 4, 200], [4, 5, 200], [0, 5, 200], [0, 2, 200], [2, 3, 200]]
---
stand_in: true
segment_packets: 2048
faults:
- {at: 685.1ms, until: 3.7775s, do: one_way, node: 2, peer: 3}
- {at: 11.3687s, do: usurp, node: 4}
- {at: 11.3677s, do: revoke, node: 4}
- {at: 13.1952s, do: revoke, node: 4}
