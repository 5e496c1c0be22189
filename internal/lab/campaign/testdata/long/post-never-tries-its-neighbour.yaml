# With no signal strength, the post and the one tablet beside it had measured only slow links, and never tried each other.
{seed: 1, duration: 85s, nodes: 14, radio: {signal: false}, layout: {kind: crews}, load: [{pps: max}]}
---
stand_in: true
