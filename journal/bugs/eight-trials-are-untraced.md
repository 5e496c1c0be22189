# Eight trials break a promise, and are not traced
- State: open
- Kind: wrong
- Case: its test
- Found by: the campaign
- Test: `test/open/links/eight-trials-are-untraced.py`

Of 4,314 fresh seeds from 91,000,000 and 92,000,000, 21 failed. None broke `durable`. These still fail. Unless the table says so, it is not known whether the nodes or the checker are at fault.

| seed | what the checker says | what else is known |
| --- | --- | --- |
| 92001189 | An emptied tablet says that it is current, and lacks 64 accepted packets. | The nodes are at fault. All the post's reads fail, so it holds less than it has marked, and its pulse gives the lower number as the head. The trial passes if the head is never below the mark. |
| 91002282 | `receipts`: a tablet was listed as having an order that it had not received. | The simulator's evidence is at fault. The tablet came back with an old disk, and could deliver up to 61 in the old term. Its reader was at 855 in a later term and took nothing, so orders 57 and 60 were not recorded as had. |
| 92001795 | `receipts`: a saved acknowledgement is not listed. | The tablet's `orders.state`, the only saved copy, was cut 0.5 s before it crashed, and the post that knew was then replaced. Unlike the ledger's files, that one is never read back, so a longer wait would not have helped. |
| 1152921504698847829 | `files`: a reader never got a file. | It was told that the file is lost, 2 s after the old post had come back in reach. |
| 4611686018519389644 | `rate` is 66%, and `delay` is 5.7 s. | |
| 2305843009305695778 | `rate` is 53% in a crowd. | |

Five crowds failed at first and pass since other changes, with no cause found. 2305843009305695170 broke `eventual`, and 2305843009305695594 `receipts`.
2305843009304695650, 2305843009304696330 and 2305843009305695146 broke `admission`.
