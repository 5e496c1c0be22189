# A bridge that stood by kept the readings that only it had
- State: fixed
- Kind: loss
- Case: `bridges/standby-keeps-qos0-readings`, `bridges/standby-takes-session-at-post-restart`
- Found by: an independent tester (a model)
- Test: `TestABridgeThatStandsBySendsWhatOnlyItHas` in `test/system/bridges`

**How it showed.** 50 readings at QoS 0 were never published after a promotion, and 484 of 500 after a mere restart of the post.

**Cause.** Nothing was sent without the lease. A standby also forgot that another bridge had held it, and took it from a post that had just started.

**Fix.** Readings at QoS 0 have an outbox of their own, which needs no lease. A standby remembers the holder, and an unanswered call is no lease.

**Wrong turns.** With two outboxes, a topic that is sent at both QoS lost its order, as an existing test showed. Each now waits for the other's earlier messages of that topic.

**Cost.** A topic that keeps changing its QoS goes one round trip at a time.
