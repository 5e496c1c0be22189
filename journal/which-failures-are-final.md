# Which failures are final

Eleven cases came from clients that each judged nodes and failures in their own way. They took a busy or distant post for a dead one, a proxy's page for a refusal,
and a revoked spare for the post.

**The rules,** in Go, Python and JavaScript alike:

1. A failure is final only if it is a refusal, and no earlier attempt can have been taken. A 5xx, 408 or 429 with no verdict is a proxy's, and is tried again.
2. Patience is time with no working post. It is asked of the nodes, and not inferred from how attempts end.
3. A command whose result depends on what one node knows takes one node.

| Problem | Option | Outcome |
| --- | --- | --- |
| A post that is slow to answer | Double the wait after each silence | A dead node then slows every later survey, and a command that surveys once never gains. |
| | 10 s for every node | An order would wait 10 s behind a spare that is frozen. |
| | 10 s only while no node is the post | Taken. With a post that accepts, the wait is 0.2 s as before. Round trips up to 5 s work, where the limit was 1 s. |
| A post that is too busy for the status | Offer to any node that answered 503 | A busy spare looks the same. |
| | Let the status use the urgent room | Taken. |
| A later post that cannot accept, beside an earlier one that can | Turn to the earlier | Refused. What it accepts is on the losing side, and comes back after the publisher's newer updates. The command waits, and gives the later post's reason. |
