# Subscriber with two nodes never starts on a long line
- State: open
- Kind: hang
- Case: `clients2/subscriber-with-two-nodes-never-starts-on-a-long-line`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/subscriber-with-two-nodes-never-starts-on-a-long-line.py`

**How it shows.** It takes plain use. The tester saw this: With a round trip of 2.2 s, `subscribe --node A,B` printed nothing in 60 s. With one node it works. 89f110f passes. By the code, round trips of 2 to 2.5 s are newly hit.

**Cause.** As the tester read the code: client/subscribe.go `listen` starts its 5 s before `passOverRevoked` spends 1 s of them.

It has no fix yet.
