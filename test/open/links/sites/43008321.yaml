# After several promotions, eight nodes kept links with a cut of 983, where others give 1,173.
name: "campaign-43008321"
seed: 43008321
duration: 1m55.3094s
nodes: 8
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, feed: "generated-mixed"}
  - {at: 24.0322s, pps: max, bytes: [1, 200]}
events:
  - {at: 677.3ms, do: snapshot, nodes: [7]}
  - {at: 4.7815s, do: crash, nodes: [7]}
  - {at: 5.248s, do: partition, nodes: [1, 4, 3, 0]}
  - {at: 5.2606s, do: restart, nodes: [7], disk: old}
  - {at: 7.95995s, do: promote, spare: 1}
  - {at: 10.0121s, do: partition, nodes: [6, 2, 1, 5]}
  - {at: 12.2821s, do: promote, spare: 6}
  - {at: 16.0958s, do: heal}
  - {at: 19.0921s, do: heal}
  - {at: 21.3282s, do: partition, nodes: [3, 7, 2, 1]}
  - {at: 22.07325s, do: promote, spare: 3}
  - {at: 24.3094s, do: heal}
  - {at: 30.3094s, do: promote}
positions: [[0, 0], [16, -139], [239, -687], [420, -565], [-214, 72], [501, -604], [-383, 315], [-596, -201]]
---
stand_in: true
urgent_every: 3
segment_packets: 256
quotas: {2: 2, 3: 3, 4: 2}
faults:
- {at: 21.5114s, until: 21.865s, do: noise, node: 0}
- {at: 5.6171s, until: 12.6853s, do: full_disk, node: 4}
- {at: 19.5129s, do: rot, node: 0, places: [0.32388764256437497, 0.8880068080382306, 0.9229111308944508]}
- {at: 21.8186s, until: 24.3084s, do: frozen_reader, node: 0}
- {at: 7.3926s, until: 7.6384s, do: failing_reads, node: 0, every: 10}
- {at: 11.95995s, do: retry_old, node: 0}
- {at: 15.95995s, do: retry_old, node: 0}
- {at: 16.2821s, do: retry_old, node: 0}
- {at: 20.2821s, do: retry_old, node: 0}
- {at: 20.0958s, do: retry_old, node: 0}
- {at: 24.0958s, do: retry_old, node: 0}
- {at: 23.0921s, do: retry_old, node: 0}
- {at: 27.0921s, do: retry_old, node: 0}
- {at: 26.07325s, do: retry_old, node: 0}
- {at: 30.07325s, do: retry_old, node: 0}
- {at: 28.3094s, do: retry_old, node: 0}
- {at: 32.3094s, do: retry_old, node: 0}
- {at: 34.3094s, do: retry_old, node: 0}
- {at: 38.3094s, do: retry_old, node: 0}
