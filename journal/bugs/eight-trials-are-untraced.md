# Eight trials broke a promise, and were not traced
- State: fixed
- Kind: wrong
- Case: the campaign seeds below
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

Of 4,314 fresh seeds from 91,000,000 and 92,000,000, 21 failed. None broke `durable`. These were the last to be traced. The four wrong answers are fixed, and the two slow trials have entries of their own.

| seed | what the checker said | at fault |
| --- | --- | --- |
| 92001189 | An emptied tablet says that it is current, and lacks 64 accepted packets. | [The post's head](head-below-the-mark.md) |
| 91002282 | A tablet was listed as having an order that it had not received. | [The simulator's evidence](reader-in-a-later-term-hid-a-receipt.md) |
| 92001795 | A saved acknowledgement is not listed. | [The tablet's one file](acknowledgement-had-one-file.md) |
| 1152921504698847829 | A reader never got a file. | [An old search](hole-is-told-from-memory.md) |
| 4611686018519389644 | `rate` is 66%, and `delay` is 5.7 s. | [See its entry](subjects-and-a-damaged-post-miss-the-rate.md) |
| 2305843009305695778 | `rate` is 53% in a crowd. | [See its entry](new-link-slows-a-trickling-crowd.md) |

Five crowds failed at first and pass since other changes. 2305843009305695594 broke `receipts`. Replayed on 62297e64, it shows the pattern of 92001795: a tablet lost a file 0.3 s before a power cut, and its acknowledgement with it.
No cause was found for the others: 2305843009305695170 broke `eventual`, and 2305843009304695650, 2305843009304696330 and 2305843009305695146 broke `admission`.
