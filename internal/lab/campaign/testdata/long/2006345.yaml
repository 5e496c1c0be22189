# Nothing limited a new term's first 8 s, so a slow tablet fell 107 s behind.
name: "campaign-2006345"
seed: 2006345
duration: 1m51.7809s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1000, 1050]}
events:
  - {at: 1.7979s, do: snapshot, nodes: [0]}
  - {at: 8.0567s, do: power_loss, nodes: [0]}
  - {at: 8.0567s, do: power_loss, nodes: [1]}
  - {at: 8.0567s, do: power_loss, nodes: [2]}
  - {at: 8.0567s, do: power_loss, nodes: [3]}
  - {at: 8.0567s, do: power_loss, nodes: [4]}
  - {at: 8.0567s, do: power_loss, nodes: [5]}
  - {at: 8.0567s, do: power_loss, nodes: [6]}
  - {at: 8.0567s, do: power_loss, nodes: [7]}
  - {at: 8.0646s, do: restart, nodes: [0], disk: kept}
  - {at: 8.0807s, do: restart, nodes: [4], disk: kept}
  - {at: 8.1039s, do: restart, nodes: [1], disk: kept}
  - {at: 8.1165s, do: restart, nodes: [7], disk: kept}
  - {at: 8.1233s, do: restart, nodes: [6], disk: kept}
  - {at: 8.13s, do: restart, nodes: [2], disk: kept}
  - {at: 8.13s, do: restart, nodes: [3], disk: kept}
  - {at: 8.13s, do: restart, nodes: [5], disk: kept}
  - {at: 10.06s, do: pause, nodes: [4]}
  - {at: 16.9319s, do: power_loss, nodes: [0]}
  - {at: 16.9319s, do: power_loss, nodes: [1]}
  - {at: 16.9319s, do: power_loss, nodes: [2]}
  - {at: 16.9319s, do: power_loss, nodes: [3]}
  - {at: 16.9319s, do: power_loss, nodes: [4]}
  - {at: 16.9319s, do: power_loss, nodes: [5]}
  - {at: 16.9319s, do: power_loss, nodes: [6]}
  - {at: 16.9319s, do: power_loss, nodes: [7]}
  - {at: 16.9451s, do: restart, nodes: [7], disk: kept}
  - {at: 16.9851s, do: restart, nodes: [0], disk: kept}
  - {at: 17.0062s, do: restart, nodes: [3], disk: kept}
  - {at: 17.0494s, do: restart, nodes: [1], disk: kept}
  - {at: 17.0494s, do: restart, nodes: [2], disk: kept}
  - {at: 17.0494s, do: restart, nodes: [4], disk: kept}
  - {at: 17.0494s, do: restart, nodes: [5], disk: kept}
  - {at: 17.0494s, do: restart, nodes: [6], disk: kept}
  - {at: 18.5771s, do: resume, nodes: [4]}
  - {at: 22.0549s, do: power_loss, nodes: [0]}
  - {at: 22.4063s, do: restart, nodes: [0], disk: old}
  - {at: 23.4417s, do: promote}
  - {at: 26.7809s, do: heal}
links: [[2, 3, 332], [2, 6, 400], [0, 3, 238], [0, 5, 400], [4, 5, 40], [2, 7, 40], [1, 4, 400], [6, 7, 400]]
---
stand_in: true
