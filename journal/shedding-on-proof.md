# Shedding on proof

A tablet shed a segment when one member said, from memory and unsigned, that it held it. Five cases lost the last copy that way. Each had been, or could have been, given a rule of its own.
The aim was one rule that holds whatever has happened to the other disk: delete only on fresh proof, and at once.

The figures are what the busiest link carries in `TestTheRollCallOfALargeSiteStaysSmall`, where every tablet is full and sheds every 40 s.

| option | 80 tablets | 800 tablets | verdict |
| --- | --- | --- | --- |
| One unsigned claim, as before | 3.2 messages, 89 bytes a second | 4.9, 117 | Loses the last copy to damage that nobody has found, or to one liar |
| Sign every answer, with its certificate | not built | not built | About 210 bytes more on each answer, and it still comes from memory |
| A proof for every shed | not built | not built | 20 sheds a second would have the post read 380 MB a second |
| A proof, unless three have claimed it since the tablet asked | 6.7, 439 | 17.4, 1,187 | On a large site tablets answer once in 41 s, so few claims were that fresh |
| The same, with older claims from roomier tablets | 5.2, 355 | 17.4, 1,583 | Unsafe: room changes, so tablets counted on each other in a ring. A seeded test found it. |
| Older claims from lower numbers, and a tablet waits for a far post's claim | **3.5, 156** | **5.2, 239** | Chosen |

The surprise was the fifth row. Most of its proofs were not for scarce segments. The post's answer was 8 s away, so askers took it for absent and turned to two tablets.

A proof from a single tablet would keep the old behaviour with the post away. It was rejected because a stolen tablet can sign anything, and can delete a segment after proving it.

## What it costs

- With the post and the spares out of reach, a tablet needs two other tablets' copies, and not one. Otherwise it stops storing until the post is back.
- On a small site the post reads most segments once for each tablet that sheds them: 19 MB. It drops the file from the system's cache first, which would hide a bad write. Each step of 1.2 MB can come before one sync.
- Three claims stand for a proof. If the post and two more disks have all lost the same packet and none knows, its last copy can still go.
  [Shared readings](bugs/claims-alone-let-the-last-copy-go.md) have since replaced that rule.
