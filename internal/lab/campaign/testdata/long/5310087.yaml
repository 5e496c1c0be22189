# The checker took a reader from the latest, which had read nothing, to be at number 0.
name: "campaign-5310087"
seed: 5310087
duration: 19.2466s
nodes: 9
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [1024, 1024]}
events:
  - {at: 1.0377s, do: power_loss, nodes: [1]}
  - {at: 1.6428s, do: link, a: 4, b: 7, pps: 40, loss: 0.7}
  - {at: 2.04185s, do: crash, nodes: [5]}
  - {at: 2.3244s, do: partition, nodes: [2, 8, 3, 1]}
  - {at: 3.6001s, do: link, a: 4, b: 7, pps: 400, loss: 0.1}
  - {at: 4.1508s, do: restart, nodes: [1], disk: kept}
  - {at: 4.492825s, do: promote, spare: 2}
  - {at: 8.1674s, do: restart, nodes: [5], disk: kept}
  - {at: 9.2586s, do: power_loss, nodes: [0]}
  - {at: 9.492s, do: crash, nodes: [8]}
  - {at: 9.493s, do: restart, nodes: [8], disk: kept}
  - {at: 9.5966s, do: restart, nodes: [0], disk: empty}
  - {at: 9.8831s, do: partition, nodes: [6, 5, 4, 7]}
  - {at: 10.16185s, do: promote, spare: 6}
  - {at: 10.9981s, do: promote}
  - {at: 10.9981s, do: heal}
  - {at: 10.9991s, do: crash, nodes: [8]}
  - {at: 11.0001s, do: restart, nodes: [8], disk: kept}
  - {at: 11.0011s, do: heal}
  - {at: 17.0011s, do: promote}
links: [[5, 6, 200], [6, 8, 200], [2, 8, 200], [2, 3, 200], [3, 4, 200], [4, 7, 200], [1, 7, 200], [0, 1, 200], [1, 5, 200], [2, 6, 200], [0, 7, 200], [4, 5, 200], [1, 8, 200]]
---
stand_in: false
segment_packets: 1024
quotas: {0: 6, 1: 2, 2: 3, 3: 3, 4: 2, 6: 3, 7: 2}
faults:
- {at: 7.3112s, until: 10.5012s, do: frozen_reader, node: 0}
- {at: 4.1508s, do: latest_reader, node: 1}
- {at: 5.1393s, until: 9.4779s, do: crowded_disk, node: 0, free: 0.02}
- {at: 8.4158s, until: 8.8362s, do: noise, node: 0}
- {at: 5.5345s, do: export, node: 4, stick: 1}
- {at: 9.492s, do: import, node: 8, stick: 1}
- {at: 10.9991s, do: import, node: 8, stick: 1}
- {at: 8.1674s, do: latest_reader, node: 5}
- {at: 3.5399s, do: cut_file, node: 0, free: 0.49409232531539005, places: [0.29801906386824695]}
- {at: 9.2869s, do: cut_file, node: 0, places: [0.6117326264518372]}
- {at: 8.492825s, do: retry_old, node: 0}
- {at: 12.492825s, do: retry_old, node: 0}
- {at: 14.16185s, do: retry_old, node: 0}
- {at: 18.16185s, do: retry_old, node: 0}
- {at: 14.9981s, do: retry_old, node: 0}
- {at: 18.9981s, do: retry_old, node: 0}
- {at: 14.9981s, do: retry_old, node: 0}
- {at: 18.9981s, do: retry_old, node: 0}
- {at: 15.0011s, do: retry_old, node: 0}
- {at: 19.0011s, do: retry_old, node: 0}
