"""On a shared channel that is slow and lossy, or of 5 Mbit/s, about one run in ten just misses `rate` or `delay`."""
from simulated import judge


def site(seed, nodes, pps, queue, loss, jitter):
    return (f"{{seed: {seed}, duration: 100s, nodes: {nodes}, positions: {[[metres, 0] for metres in range(nodes)]}, load: [{{pps: 300}}], radio: {{latency: 300us,"
            f" loss: {loss}, jitter: {jitter}, signal: false, byte_share: 0.966, rate_by_range: [[900, 20000]], channel: {{pps: {pps}, queue: {queue}}}}}}}")


judge(*(site(seed, *kind) for seed in (2, *range(201, 225)) for kind in ((9, 86, 1000, 0.1, "5ms"), (6, 430, 500, 0, "1ms"))))
