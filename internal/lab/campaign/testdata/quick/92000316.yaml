# A relay's old receipt made a post with one witness say that it accepts.
name: "campaign-92000316"
seed: 92000316
duration: 1m22.6903s
nodes: 6
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 10, bytes: [1024, 1024]}
events:
  - {at: 4.6542s, do: partition, nodes: [0]}
  - {at: 7.6043s, do: corrupt, nodes: [3]}
  - {at: 7.6043s, do: crash, nodes: [3]}
  - {at: 7.6043s, do: pause, nodes: [1]}
  - {at: 10.6043s, do: restart, nodes: [3], disk: kept}
  - {at: 11.3956s, do: heal}
  - {at: 13.4697s, do: partition, nodes: [0]}
  - {at: 18.6043s, do: resume, nodes: [1]}
  - {at: 18.6622s, do: partition, nodes: [1, 3, 4, 5]}
  - {at: 19.3725s, do: link, a: 0, b: 1, pps: 0}
  - {at: 19.3725s, do: link, a: 0, b: 5, pps: 0}
  - {at: 19.3725s, do: link, a: 0, b: 5, pps: 400}
  - {at: 19.7745s, do: corrupt, nodes: [1]}
  - {at: 19.7745s, do: power_loss, nodes: [1]}
  - {at: 22.1928s, do: link, a: 0, b: 1, pps: 130}
  - {at: 22.1928s, do: link, a: 0, b: 5, pps: 400}
  - {at: 22.7745s, do: restart, nodes: [1], disk: kept}
  - {at: 36.1318s, do: heal}
  - {at: 37.2207s, do: heal}
  - {at: 47.6903s, do: heal}
spares: [1]
positions: [[0, 0], [-658, -756], [1025, 214], [-327, -810], [-573, -570], [192, -553]]
---
stand_in: true
faults:
- {at: 15.3956s, do: retry_old, node: 0}
- {at: 19.3956s, do: retry_old, node: 0}
- {at: 40.1318s, do: retry_old, node: 0}
- {at: 44.1318s, do: retry_old, node: 0}
- {at: 41.2207s, do: retry_old, node: 0}
- {at: 45.2207s, do: retry_old, node: 0}
- {at: 51.6903s, do: retry_old, node: 0}
- {at: 55.6903s, do: retry_old, node: 0}
