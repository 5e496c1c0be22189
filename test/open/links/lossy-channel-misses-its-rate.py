"""Nine nodes share a channel of 1 Mbit/s that loses a tenth of its frames, and the tablets get under 85% of their share."""
from simulated import judge

judge(f"{{seed: 2, duration: 100s, nodes: 9, positions: {[[metres, 0] for metres in range(9)]}, load: [{{pps: 300}}], radio: {{latency: 300us,"
      " loss: 0.1, jitter: 5ms, signal: false, byte_share: 0.966, rate_by_range: [[900, 20000]], channel: {pps: 86, queue: 1000}}}")
