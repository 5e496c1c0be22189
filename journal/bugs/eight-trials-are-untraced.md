# Eight trials break a promise, and are not traced
- State: open
- Kind: wrong
- Case: its test
- Found by: the campaign
- Test: `test/open/links/eight-trials-are-untraced.py`

Of 4,314 fresh seeds from 91,000,000 and 92,000,000, 21 failed. None broke `durable`. These still fail. Unless the table says so, it is not known whether the nodes or the checker are at fault.

| seed | what the checker says | what else is known |
| --- | --- | --- |
| 1152921504698847829 | `files`: a reader never got a file. | It was told that the file is lost, 2 s after the old post had come back in reach. |
| 4611686018519389644 | `rate` is 66%, and `delay` is 5.7 s. | |
| 2305843009305695778 | `rate` is 53% in a crowd. | |

Five crowds failed at first and pass since other changes, with no cause found. 2305843009305695170 broke `eventual`, and 2305843009305695594 `receipts`.
2305843009304695650, 2305843009304696330 and 2305843009305695146 broke `admission`.
