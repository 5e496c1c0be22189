# Bursts met a link of 40 that had never been loaded, and the window shut too late.
name: "campaign-9007785"
seed: 9007785
duration: 1m46.4937s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 0, bytes: [1024, 1024]}
  - {at: 4.338s, pps: 56, bytes: [1024, 1024]}
  - {at: 7.767s, pps: 0, bytes: [1024, 1024]}
  - {at: 16.18s, pps: 60, bytes: [1024, 1024]}
  - {at: 19.805s, pps: 0, bytes: [1024, 1024]}
  - {at: 25.749s, pps: 63, bytes: [1024, 1024]}
  - {at: 28.369s, pps: 0, bytes: [1024, 1024]}
  - {at: 1m24.237s, pps: 135, bytes: [1024, 1024]}
  - {at: 1m29.655s, pps: 0, bytes: [1024, 1024]}
  - {at: 1m40.99s, pps: 68, bytes: [1024, 1024]}
  - {at: 1m43.481s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 9.9844s, do: pause, nodes: [0, 5]}
  - {at: 11.522s, do: resume, nodes: [0, 5]}
  - {at: 16.2583s, do: crash, nodes: [5]}
  - {at: 16.2593s, do: restart, nodes: [5], disk: kept}
  - {at: 19.0944s, do: partition, nodes: [0, 3, 4, 5]}
  - {at: 19.435s, do: heal}
  - {at: 21.4877s, do: crash, nodes: [5]}
  - {at: 21.4887s, do: restart, nodes: [5], disk: kept}
  - {at: 21.4887s, do: crash, nodes: [4]}
  - {at: 21.4897s, do: restart, nodes: [4], disk: kept}
  - {at: 21.4897s, do: crash, nodes: [4]}
  - {at: 21.4907s, do: restart, nodes: [4], disk: kept}
  - {at: 21.4907s, do: crash, nodes: [3]}
  - {at: 21.4917s, do: restart, nodes: [3], disk: kept}
  - {at: 21.4917s, do: crash, nodes: [3]}
  - {at: 21.4927s, do: restart, nodes: [3], disk: kept}
  - {at: 21.4937s, do: heal}
links: [[0, 1, 40], [1, 3, 400], [1, 2, 400], [3, 5, 400], [0, 4, 400]]
---
stand_in: false
faults:
- {at: 11.1601s, do: export, node: 0, stick: 1}
- {at: 16.2583s, do: import, node: 5, stick: 1}
- {at: 21.4877s, do: import, node: 5, stick: 1}
- {at: 13.6328s, do: export, node: 0, stick: 1}
- {at: 21.4887s, do: import, node: 4, stick: 1}
- {at: 21.4897s, do: import, node: 4, stick: 1}
- {at: 16.0395s, do: export, node: 2, stick: 1}
- {at: 21.4907s, do: import, node: 3, stick: 1}
- {at: 21.4917s, do: import, node: 3, stick: 1}
