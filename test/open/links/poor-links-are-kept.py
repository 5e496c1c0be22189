"""With no signal strength, the post never tries its one near neighbour. The site gets half of what other links would carry."""
from simulated import judge

judge("{seed: 1, duration: 85s, nodes: 14, radio: {signal: false}, layout: {kind: crews}, load: [{pps: max}]}")
