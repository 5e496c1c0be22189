# A `cot-out` that read far behind its node sent stale positions
- State: fixed
- Kind: wrong
- Case: `lagging-cot-out-sends-stale-positions`
- Found by: an independent tester (a model)
- Test: `TestAnEventThatOutstaysItsLifeAtTheNodeIsNotLive` in `internal/api/bridge/cotout`

**How it showed.** With a fifth of a processor, and 200,000 events that came over unshaped links, ATAK got a position 32 s after its stale time.

**Cause.** An event was live if the node was current. Nothing asked how long it had then waited for the bridge.

**Fix.** The bridge remembers when it first saw that the node had each update. An event that has waited there for longer than its life is no longer live, so it is sent only if it still stands.

**Not changed.** The bridge still reads such a backlog in order, and the emergency behind it took 36 s. No radio brings events faster than the bridge reads them.

**Cost.** Up to 115 KB of memory.
