# How clients find the post

## The problem

A takeover has 5 s, and the protocol needs up to 3.7 of them. `publish` knew one address, and waited a minute for a post that had lost power. The bridges
asked all their nodes, but waited 2 s for the dead one in each round and then 0.5 s more, so they could be 2.5 s late.

## Options

| option | why not |
| --- | --- |
| A short timeout on the stream | A large update on a slow link is rightly unanswered for many seconds. |
| A redirect from the old post | It is dead, and nodes do not know each other's HTTP addresses. |
| Offer to every node at once | In a split, two posts would both accept. |
| **Ask the others while the stream is stalled, and move on the word of a later term** | Chosen. Silence never moves a client, so a slow post keeps its publishers. |

A survey asks those that have answered again every 0.2 s. It stops waiting for a silent node once another accepts in a later term than that node last gave.
Simply taking the first post to answer would prefer a near, replaced post to a far, new one. An idle publisher asks nothing.

On real processes, the next line reached a tablet within 0.3 s of the spare's accepting, after a kill, a freeze and dropped packets alike.
A reader's whole pause was 3.5 to 3.7 s for `publish --follow` and 3.4 to 3.7 s for the MQTT bridge, and about 0.5 s when the role went back (five nodes, one run of each).

## A log that nobody reads

Ignoring SIGPIPE would have kept `subscribe | head` running, and does nothing for a full pipe. A queue that never waits would let `subscribe` move its cursor before its notice of
a branch was out. So a remark is awaited for a second, and then queued.

## Edge cases

- When a spare takes over, commands turn to it, and nothing is published twice. Of two posts in a split, they take the later, unless only the earlier can accept. `subscribe` and `bridge cot-out` read from the first node that answers, and turn to another if that is cut off. What ATAK sends goes only through the first in the list.
- A node that any in the list knows to be revoked is never used. `promote`, `site revoke` and `site upgrade` take just one node.
- A flag with an empty value is refused, and so is one that takes a single value and is given two. But a second `--state`, or `--listen` of a node, overrides the first, and a second `--node` goes to the front of the list.
