# Promises that the manual's cut dropped

## The problem

A reader (a model) compared the manual of the seventh release with that of the sixth. It listed 53 promises that had become weaker or had gone, as WK1 to WK53, and 37 places where documents disagreed, as DG1 to DG37.
A promise that has gone from the manual may have gone from the product, and nobody would be told.

## The options

| option | outcome |
| --- | --- |
| Put every sentence back | Not done. Some may no longer hold, and the manual has under 3,000 words to spare. |
| **Put back what a test or a trial on real nodes shows** | Chosen |

## Dropped promises

| rows | what shows them | in the manual |
| --- | --- | --- |
| WK10, WK16, WK30, WK34, WK45, WK46, WK50 | Tests in CI that are named for them, but for `copytruncate`'s warning and the scope of a dismissal | Back |
| WK17, WK18, WK36, WK43, WK47 | The bar's rule, and tests of the positions' rate, equal shares, restarts during `put` and `get`, and `.local` | Back in part. Not yet tried: a button that has just moved, the eighth for a large update, a `put` through a takeover, and the 5 s and 128 bytes of networks. |
| WK33, WK35, WK40, WK42 | Three real nodes refused an empty and a repeated flag, published nothing of a malformed batch in two formats, refused a retry with another subject or expiry, took an empty file, and imported from a read-only stick. | Back, but for Ctrl-C and the formats of sticks |
| WK21, WK22, WK27, WK31, WK32, WK37, WK39, WK41, WK44, WK51 | Not yet tried | Still out |

The other rows are limits or changes that the manual states.

## Documents that disagreed

Most were mended by a few words, or had been by a fix. DG27 was a comment that promised a takeover without the panel, which no code does.
DG1, DG3, DG6, DG8, DG11 and DG15 to DG21 set a promise against a known issue or a limit. The promise stays, and the known issue is the bug. DG2 and DG5 set the manual against the first brief: it says from when delay counts, and what was left of the papers.
