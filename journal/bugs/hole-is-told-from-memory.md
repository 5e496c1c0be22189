# A reader is told of a hole though its holder is back in reach

- State: fixed
- Kind: wrong
- Case: its test
- Found by: the campaign's seed 1152921504698847829
- Test: `TestNoReaderIsToldOfAHoleOnceAFarHolderIsBack` in `internal/protocol/ledger`

A spare with an empty disk took over from tablets that had shed, so only the cut-off post had a file's parts. Two searches rightly found them lost. The post came back at 23.5 s. At 25.4 s a new reader was told at once that the file was lost.

The fetcher remembers each loss, and looks again every 10 s. Every kind of reader was answered from that memory. If nothing wanted the packets meanwhile, it could be 30 s old.

**The rule.** A reader is told of a hole only by a search that reached its node after the reader reached the hole. All readers' answers go through `backlog/verdict.go`.

| option | why not |
| --- | --- |
| Forget losses when a link is gained | The holder may join many hops away. Under churn no verdict would ever stand. |
| Let a verdict lapse after a second | A reader that keeps asking would flood the mesh each second, and a gap of many losses would never have them all fresh at once. |
| **Each question needs a later search** | Chosen. |

**The cost.** The error comes a round trip later. A node keeps no list of readers, so one that comes to the very same place while another waits there shares its answer, which stands for a second.
