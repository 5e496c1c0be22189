# What the fixes for correctness cost in speed

The third release (da554ec) and 3d45208 were timed in turn, three runs each, on an idle machine with 32 cores. The command was
`go test -run - -benchtime 1x -bench 'Mesh|Waiters' ./test/system/speed`. The figures are updates a second, in the order of the runs.

| case | third release | with the fixes |
| --- | --- | --- |
| Flat out, 100 bytes | 141,206; 123,394; 131,229 | 165,337; 172,631; 166,706 |
| Flat out, 1 KB | 21,322; 20,465; 32,609 | 31,310; 28,000; 33,806 |
| 1 program that waits for each answer | 416; 353; 424 | 388; 373; 394 |
| 3 such programs | 710; 707; 736 | 631; 673; 653 |
| 8 | 1,630; 1,413; 1,883 | 1,605; 1,476; 1,523 |
| 64 | 6,956; cut off by the time limit; 6,210 | 4,281; 5,167; 5,355 |

A second round, against aea799a, gave these.

| case | third release | with the fixes |
| --- | --- | --- |
| Flat out, 100 bytes | 141,313; 157,549; 128,077 | 175,167; 169,447; 161,005 |
| Flat out, 1 KB | 32,600; 34,621; 29,567 | 33,598; 34,070; 35,813 |
| 1 program that waits | 409; 429; 383 | 404; 383; 405 |
| 3 | 680; 684; 645 | 674; 623; 687 |
| 8 | 1,611; 1,664; 1,738 | 1,624; 1,487; 1,620 |
| 64 | 5,981; 6,791; 6,843 | 5,035; 4,452; 4,955 |

There 64 programs lose about a quarter. In the first round, three waiting programs lose 8%, and 64 lose about a fifth. The other losses are within the spread. All the fixes were timed together, so these
figures do not say which one costs that. Each entry in [bugs](bugs/) has its own costs in compression, disk and availability.

A third round, against 09e7a33, gave these. 64 programs lose about 30% at the median, two and three lose 6 to 10%, and small updates gain.

| case | third release | with the fixes |
| --- | --- | --- |
| Flat out, 100 bytes | 148,608; 137,912; 153,460 | 164,713; 169,906; 158,821 |
| Flat out, 1 KB | 31,509; 35,085; 35,796 | 38,373; 32,691; 34,003 |
| 1 program that waits | 400; 434; 427 | 416; 409; 441 |
| 2 | 477; 515; 487 | 458; 457; 449 |
| 3 | 752; 673; 743 | 679; 643; 670 |
| 8 | 1,690; 1,801; 1,738 | 1,640; 1,662; 1,702 |
| 64 | 6,433; 6,689; 7,768 | 5,731; 4,768; 4,435 |

A fourth round, against dd9fb38, gave these. 64 programs lose 18% at the median, and one to eight lose 6 to 10%. The second run with the fixes, which is the worst in every row, waited 6 s for its host's cores.

| case | third release | with the fixes |
| --- | --- | --- |
| Flat out, 100 bytes | 152,180; 156,752; 153,016 | 166,976; 149,969; 173,833 |
| Flat out, 1 KB | 25,224; 30,803; 26,936 | 34,112; 30,913; 35,492 |
| 1 program that waits | 405; 394; 436 | 393; 323; 374 |
| 2 | 494; 457; 453 | 484; 403; 425 |
| 3 | 681; 714; 720 | 674; 618; 689 |
| 8 | 1,736; 1,728; 1,750 | 1,700; 1,446; 1,557 |
| 64 | 6,048; 5,735; 5,873 | 5,035; 4,641; 4,798 |

## The sixth release's fixes

89f110f and 8a631294 were timed in turn with the same command, three runs each, on an idle AMD EPYC with 32 cores.

| case | 89f110f | with the fixes | change of the median |
| --- | --- | --- | --- |
| Flat out, 100 bytes | 180,722; 174,347; 165,148 | 165,354; 147,870; 184,015 | -5% |
| Flat out, 1 KB | 34,480; 35,806; 35,050 | 32,855; 23,659; 28,662 | -18% |
| 1 program that waits | 435; 414; 389 | 380; 377; 354 | -9% |
| 2 | 433; 488; 430 | 421; 379; 387 | -11% |
| 3 | 678; 644; 659 | 707; 571; 584 | -11% |
| 8 | 1,678; 1,531; 1,480 | 1,705; 1,481; 1,371 | -3% |
| 64 | 7,004; 6,225; 7,397 | 5,883; 5,371; 5,497 | -22% |

The whole run took 9% more processor time. The ranges overlap for 100 bytes, and for 3 and 8 programs. All the fixes were timed together.

The last code, 29974da3, was timed in the same way.

| case | 89f110f | with the fixes | change of the median |
| --- | --- | --- | --- |
| Flat out, 100 bytes | 166,632; 183,950; 173,359 | 184,939; 159,174; 163,511 | -6% |
| Flat out, 1 KB | 38,719; 37,841; 36,515 | 26,757; 30,837; 24,295 | -29% |
| 1 program that waits | 454; 403; 393 | 437; 388; 390 | -3% |
| 2 | 491; 436; 462 | 477; 442; 462 | 0% |
| 3 | 693; 618; 669 | 652; 683; 682 | +2% |
| 8 | 1,584; 1,554; 1,820 | 1,687; 1,640; 1,610 | +4% |
| 64 | 7,474; 7,242; 7,428 | 5,670; 5,923; 6,242 | -20% |

It took 11% more processor time. Only the losses at 1 KB and with 64 programs are outside the spread. The worst run at 1 KB is 36% under the earlier release's median. Which fix costs that was not traced.

### What they cost besides speed

This is how the sixth release stood. Each fix bought its answer with room, time or an operator's help.

- **Room.** A tablet goes over its quota while a spare or a large tablet that may take a second copy is off, or for a reader of history that could otherwise never catch up. If its disk fills meanwhile, it stops saving. Digests take 4% of a quota. The room that is set aside for a full disk is 0.9 MiB, or 21 MiB on a card with clusters of 128 KB. Each neighbour keeps up to 6 MB of a cut-off tablet's routine reports.
- **Syncs.** A batch of several packets takes a second sync, so on slow cards that sync one file at a time updates take about 1.6 times as long. An acknowledgement costs two neighbours a sync, and is listed up to a second later. `subscribe --cursor` syncs for each 4,096 bytes that go into a pipe.
- **Rate.** A site of 200 hops gets about 4% less, since the post bounds its backlog by what has arrived. While an emptied tablet finds its reader's place, the site goes at that tablet's rate, for 16 s at most. Beside a live reader on a full link, a reader of history gets about 7%.
- **Availability.** Nothing is accepted until nodes return, or `promote` is run, if the post is lost with two of its panel or while the spare is away, if it loses its panel and a spare together, or if it is emptied while any tablet is off. A takeover needs all but one of the tablets if the spare, or two of the panel, restart while the post is lost. A late tablet is a witness only once an earlier member has heard of it.
- **The operator.** A revoked post's updates that the revoking node had not heard of wait for `republish`, which a later branch may need again. A post that never read a lost part of the log turns away unknown keys until `promote --forget-keys`.

## The eighth release's fixes

ab9c3f18 and 9ad19e50 were timed in turn, three runs each, on a quiet machine of 32 cores, with `BenchmarkMesh` and `BenchmarkWaiters`. The figures are updates a second.

| case | ab9c3f18 | with the fixes | change of the median |
| --- | --- | --- | --- |
| Flat out, 100 bytes | 152,137; 161,572; 168,927 | 167,353; 175,018; 148,746 | +4% |
| Flat out, 1 KB | 29,061; 29,476; 28,483 | 24,132; 26,171; 26,096 | -10% |
| 1 program that waits | 339; 390; 363 | 408; 395; 367 | +9% |
| 8 | 1,476; 1,454; 1,321 | 1,329; 1,531; 1,412 | -3% |
| 64 | 5,679; 5,979; 5,169 | 6,121; 5,983; 5,761 | +5% |

Only the loss at 1 KB is outside the spread, and its worst run is 17% under the earlier median. Which fix costs that was not traced.
