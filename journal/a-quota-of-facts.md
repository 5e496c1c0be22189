# A quota of facts

## The problem

Every node keeps every fact for good, and only envelopes had a quota. [A stolen post's key](bugs/stolen-post-key-can-fill-the-facts.md) could sign ballots and pieces of books without end, even once it was revoked.
Reading the code showed that this held for 17 kinds of fact, and that any tablet's key could do it with welcomes. In the harness, every node kept all 2,048 facts that a revoked key had signed.

A plain quota is no cure. The thief fills it at a new node first, and that node then refuses the key's true openings and books, on which every later term rests.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Keep what the standing terms need: their openings and books | Nodes also need the key's repayments, adoptions and rulings to agree, and the thief can sign any number of those for a standing term. |
| The next post lists the true facts | A new spare needs them to become that post, and the list falls if it is stolen in turn. |
| The revocation lists them among its rulings | It counts only once all its statements have come, so a flood would put it off by 256 statements. Its digests have 8 bytes, and one of 16,384 takes only 2^50 tries to match. |
| Drop junk once the revocation comes | A node cannot tell junk from the terms of withheld updates that it alone holds. |
| **A quota for each key, and an inventory that follows the revocation** | Each statement of it counts by itself, and the revocation is as it was. |

## The rule

A node takes a fact if the site's inventory names it, or if it has room among that key's others: 16,384, or 1,024 once there is an inventory. One function checks the signature of every fact and counts it.

- **The 1,024 are not zero,** since a lost post may have gone on unheard, and its withheld updates need their terms and books. A flood can crowd those out. The node then warns, and to revoke again at a node that has them names them.
- **An unsure revocation has no inventory,** since its node may lack most of the true facts. Nor has an earlier release's. Such a key keeps the larger quota, and a flood can keep its history from a new node until it is revoked again.
- **A node that has refused a fact asks its neighbours again** when it gets more room. Otherwise it would wait for a new link.
- **The first bid for a term that another has recovered from needs no room.** Otherwise a thief could fill the quota, and so hide that a misled post's term is void. An opening that waits for its book now says whose term it is, for the same reason.
- **A post signs a book's pieces itself,** though another key has. Those copies may be a thief's, which no inventory names.
- **A node's own files are read with no quota.**

## Costs

- An honest key stops leading at 12,288 facts, and says so. A start takes two or three, so a post with no spare that crashed every 2 s would get there in some hours. Another member must then be made a spare.
- What a thief signs before he is revoked is named with the rest, and stays: at most 20 MB.
- Nodes that were flooded with different junk differ for good, and tell each other all their facts at each new link.

Bounded was not yet cheap. With a chain of openings under one key, a review walked the chain once for each term. It now walks it once. One run each, on a busy machine:

| work | terms | before | after |
| --- | --- | --- | --- |
| Making the revocation | 2,048 | 283 ms | 1.4 ms |
| A new node takes the revocation, and then the chain | 2,048 | 12.4 s | 3.0 s |
| One review | 16,384 | 1 s, by arithmetic | 44 ms |

So a new node would still compute for some minutes, in short steps, after the worst flood of openings. Floods of other kinds were not timed.

## Wrong guesses

- That a fact could be counted in a list as its signature was checked. One that was named, and then refused for its content, was counted again at each replay. The count is now of a set.
- That the sixth release kept 512 envelopes, so that the old quota had to stay. It has none.

A second reader (a model) read the product's code, and upholds that every fact is counted and that a full quota hides no void term.
