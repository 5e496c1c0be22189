# A promoted spare leaps to 400 packets a second over a cut of 40.
name: "campaign-7742949"
seed: 2
duration: 1m57.4304s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
  - {at: 13.3498s, pps: 100, bytes: [1024, 1024]}
  - {at: 15.888s, pps: max, bytes: [1024, 1024]}
  - {at: 27.432s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 624.8ms, do: partition, nodes: [3, 4, 2]}
  - {at: 2.41285s, do: promote, spare: 3}
  - {at: 7.777s, do: heal}
  - {at: 8.1176s, do: churn, for: 388.6ms, share: 0.2}
  - {at: 10.0577s, do: partition, nodes: [3, 4, 2]}
  - {at: 14.7031s, do: promote, spare: 3}
  - {at: 15.8291s, do: pause, nodes: [1]}
  - {at: 18.9629s, do: partition, nodes: [1, 0, 2]}
  - {at: 19.3485s, do: heal}
  - {at: 20.772625s, do: promote, spare: 1}
  - {at: 24.4535s, do: power_loss, nodes: [0, 2]}
  - {at: 24.8581s, do: restart, nodes: [0, 2], disk: kept}
  - {at: 25.8477s, do: resume, nodes: [1]}
  - {at: 26.4304s, do: heal}
  - {at: 32.4304s, do: promote}
links: [[0, 1, 400], [1, 2, 40], [2, 4, 400], [3, 4, 400]]
---
stand_in: true
faults:
- {at: 7.7819s, until: 9.6395s, do: full_disk, node: 1}
- {at: 10.0577s, do: reuse_key, node: 0}
- {at: 13.154633333s, do: reuse_key_at_next_post, node: 0}
- {at: 19.3485s, do: reuse_key, node: 0}
- {at: 943.2ms, do: rot, node: 1, places: [0.3544064275366303, 0.8113693064706623, 0.4135506141756079]}
