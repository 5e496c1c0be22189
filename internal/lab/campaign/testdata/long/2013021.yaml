# Witnesses vouched over a hole in the unmarked start of a term.
name: "campaign-2013021"
seed: 2013021
duration: 1m46.6465s
nodes: 6
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 4.1316s, do: partition, nodes: [0]}
  - {at: 4.1958s, do: heal}
  - {at: 5.4762s, do: power_loss, nodes: [1, 2, 3]}
  - {at: 5.9711s, do: restart, nodes: [1, 2, 3], disk: kept}
  - {at: 7.1942s, do: partition, nodes: [3, 2, 1]}
  - {at: 8.83685s, do: promote, spare: 3}
  - {at: 9.701s, do: partition, nodes: [2]}
  - {at: 9.7761s, do: heal}
  - {at: 9.8513s, do: crash, nodes: [0]}
  - {at: 10.1003s, do: promote, spare: 3}
  - {at: 10.3493s, do: restart, nodes: [0], disk: kept}
  - {at: 10.4416s, do: partition, nodes: [3, 4, 1]}
  - {at: 11.7273s, do: partition, nodes: [5, 2, 3]}
  - {at: 11.742575s, do: promote, spare: 3}
  - {at: 12.2038s, do: promote, spare: 5}
  - {at: 13.6333s, do: heal}
  - {at: 13.7648s, do: heal}
  - {at: 14.1198s, do: corrupt, nodes: [0]}
  - {at: 14.6173s, do: restart, nodes: [0], disk: kept}
  - {at: 15.6465s, do: heal}
  - {at: 21.6465s, do: promote}
links: [[2, 5, 400], [4, 5, 400], [0, 4, 400], [1, 4, 400], [2, 3, 400], [1, 5, 400], [0, 5, 400], [3, 4, 400], [1, 2, 400], [0, 2, 400]]
---
stand_in: true
faults:
- {at: 8.0145s, until: 15.6455s, do: frozen_reader, node: 1}
- {at: 65.3ms, until: 134.2ms, do: noise, node: 0}
