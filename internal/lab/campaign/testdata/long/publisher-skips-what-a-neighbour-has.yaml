# A post found its newest block cut, and had its publisher skip 50 unaccepted updates before it had sought them.
name: "campaign-91002255"
seed: 91002255
duration: 19.2749s
nodes: 4
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, feed: "generated", subjects: 3, removals: 0.5, expires: 0s}
  - {at: 5.5864s, pps: 0, bytes: [1000, 1050], subjects: 3, removals: 0.5, expires: 0s}
events:
  - {at: 3.3042s, do: crash, nodes: [0]}
  - {at: 3.3052s, do: restart, nodes: [0], disk: kept}
  - {at: 10.8058s, do: partition, nodes: [0, 1]}
  - {at: 11.7589s, do: crash, nodes: [0]}
  - {at: 11.7599s, do: restart, nodes: [0], disk: kept}
  - {at: 13.2876s, do: heal}
  - {at: 13.2876s, do: crash, nodes: [3]}
  - {at: 13.2886s, do: restart, nodes: [3], disk: kept}
  - {at: 13.2886s, do: crash, nodes: [3]}
  - {at: 13.2896s, do: restart, nodes: [3], disk: kept}
  - {at: 13.2906s, do: crash, nodes: [0]}
  - {at: 13.2916s, do: restart, nodes: [0], disk: kept}
  - {at: 13.2916s, do: crash, nodes: [0]}
  - {at: 13.2926s, do: restart, nodes: [0], disk: kept}
  - {at: 13.2926s, do: crash, nodes: [0]}
  - {at: 13.2936s, do: restart, nodes: [0], disk: kept}
  - {at: 13.2946s, do: crash, nodes: [0]}
  - {at: 13.2956s, do: restart, nodes: [0], disk: kept}
  - {at: 13.2966s, do: heal}
positions: [[0, 0], [-160, -35], [-1025, 261], [-1340, 1101]]
---
stand_in: true
faults:
- {at: 13.2876s, do: import, node: 3, stick: 1}
- {at: 13.2886s, do: import, node: 3, stick: 1}
- {at: 7.2281s, do: rot, node: 3, stick: 1, places: [0.3741842647820327, 0.0656199285389305, 0.32855927015085495]}
- {at: 1.2562s, do: export, node: 1, stick: 2}
- {at: 3.3042s, do: import, node: 0, stick: 2}
- {at: 13.2906s, do: import, node: 0, stick: 2}
- {at: 10.8386s, do: export, node: 0, stick: 2}
- {at: 13.2916s, do: import, node: 0, stick: 2}
- {at: 13.2926s, do: import, node: 0, stick: 2}
- {at: 9.0176s, do: export, node: 0, stick: 2}
- {at: 11.7589s, do: import, node: 0, stick: 2}
- {at: 13.2946s, do: import, node: 0, stick: 2}
- {at: 4.2147s, do: cut_file, node: 0, places: [1.6471720217434216]}
- {at: 3.4251s, do: cut_file, node: 0, places: [0.8392962174191749]}
- {at: 4.017s, until: 4.3554s, do: failing_opens, node: 3, every: 1}
