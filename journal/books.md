# Books

**The problem.** [Compressing each update alone](updates-that-shrink-alone.md) closed a leak, and took real feeds from 18 to 38 updates a packet down to 2 to 6. 300 positions a second no longer crossed a link of 70 packets/s.
An update alone has nothing to be compared with, so what the reader should expect must come from somewhere that is no secret.

## Options

A study coded five feeds in each way. Its figures are updates a packet of *valley*, which is 6,000 generated CoT and GeoJSON units with their labels.

| option | valley | verdict |
| --- | --- | --- |
| The old codec, alone | 2.6 | |
| The old codec, in streams | 26.3 | It leaks: 20 of 20 codes were guessed by lengths. |
| zstd, alone | 2.8 | |
| zstd with a dictionary of 256 updates | 9.1 | Numbers and times cost their digits. |
| The old codec, primed with those | 17.9 | The book would be 150 KB of real updates, and the old encoder would stay. |
| Tables of words and shapes, learnt live with noise | 33.7 | It leaks a little, and no default may. |
| The same, from a sample | 34.3 | |
| The same, built in, from one mix of feeds | 5.4 | It knew only the formats in that mix. |
| Differences from the subject's last value | 61.6 | Anybody who reaches a bridge can write the victim's subject, and a hole breaks the chain. |
| **Tables with five levels, built in, from a recipe of many formats** | **21.9** | Built. |

## What each change gained

The study's coder joined a word to the punctuation after it, and had two contexts, both of which need the field to be known. This one makes punctuation a word of its own, and falls back through three more contexts.
A broad table counts only what is new to the narrower ones, as in Kneser-Ney smoothing, so it learns what *unknown* fields look like. A third of the recipe's names are made up for the same reason.

| change | on | before | after |
| --- | --- | --- | --- |
| The coder and the recipe, with labels spelled as text and the post's clock. These were not measured apart. | valley | 2.6 | 22.6 |
| An entry needs 12 of 12,000 samples, and not 6. The book falls from 215 KB to 146. | valley | 22.6 | 22.3 |
| Long lists of numbers get contexts without their field, and the learner escapes where a table lacks a much cheaper way | Lines of 1,000 points, in packets (old codec: 309) | 425 | 308 |
| A passage that has come before in the update sets the pointer, and each word remembers how well its place was foreseen | Rows of XML (old: 4.8); of CSV (8.7); of sentences (5.4); valley | 2.3; 4.0; 3.9; 22.3 | 7.3; 9.4; 8.0; 21.9 |
| Single and double quotes may be swapped | Captured CoT | 3.5 | 8.0 |
| A page's entry gives its numbers as steps, in about 8 bytes where it took 39. The first figure is by arithmetic. | Packets for 6,000 subjects | 480 | 297 |
| Large tables are searched by a map | Microseconds to code a gauge's reading, roughly | 310 | 200 |
| The recipe has the stamps that `cot-in` really gives, and a stamp is spelled with its milliseconds apart | Real nodes, by `book set`'s estimate; crews' positions | 17.7; 21.9 | 19.8; 25.0 |
| DEFLATE at level 7, in place of 6 (not kept) | Short Russian lines | 11.2, in 18 µs | 11.7, in 59 µs |

## Results

Updates a packet, through the real packer and reader, with every update compared. A site's book is from the feed's first third. Times are microseconds to code and decode one, taken in turn on a machine that was overloaded, so they are good to about a third.

| feed | old | built-in | own book | old µs | built-in µs | own µs |
| --- | --- | --- | --- | --- | --- | --- |
| Valley, with `cot-in`'s stamps since the last row above | 2.6 | 21.6 | 29.4 | 91/57 | 40/26 | 31/21 |
| Its state, in packets | 2,476 | 299 | 226 | | | |
| Positions (generated, in ATAK's form) | 2.5 | 21.9 | 32.6 | 79/58 | 38/23 | 26/19 |
| Crews' positions from the map, each with its own publisher and stamp | 4.8 | 25.0 | 27.9 | 35/19 | 16/9 | 12/7 |
| The same from ATAK | 2.0 | 13.0 | 16.0 | 100/55 | 50/31 | 38/24 |
| County outlines | 5.8 | 13.3 | 17.4 | 36/18 | 38/15 | 77/14 |
| Earthquakes | 2.3 | 3.4 | 25.3 | 89/53 | 210/55 | 44/24 |
| River gauges | 2.8 | 3.1 | 51.1 | 104/46 | 193/65 | 32/25 |
| A mix of four | 2.9 | 5.5 | 26.1 | 84/44 | 132/47 | 65/24 |

The recipe knows the forms of positions, and the coder was tuned on all these feeds. It was not tuned on the public ones below, but for the quotes. None is in the repository.

| feed | from | old | built-in | own book |
| --- | --- | --- | --- | --- |
| ADS-B tracks, JSON | `xoolive/traffic` | 6.7 | 11.3 | 27.8 |
| Mode S messages, JSON | The same | 5.9 | 9.1 | 30.2 |
| A flight's CSV | The same | 8.4 | 8.2 | 36.1 |
| AIS sentences | `M0r13n/pyais` | 21.4 | 21.4 | 37.3 |
| LoRaWAN uplinks | `marceljc3/computer-networks-hackathon-ssi-canada` | 1.4 | 1.7 | 14.5 |
| 887 events that a server captured from ATAK and WinTAK | `FreeTAKTeam/FreeTakServer` | 2.1 | 3.5, and then 8.0 | 19.1 |

**The captured CoT missed the target of 15 with no setup.** It has single quotes, which the recipe had not foreseen. The swap was added for it, so 8.0 is no blind figure. The rest is real news to a book: a random UUID, a made-up callsign, and the names of a laptop and its system.
**So did crews' positions from ATAK.** A report's publisher and run are 20 random bytes. **Valley with a book just missed 30.**

Seventeen made-up or borrowed kinds of text tested the limit of 12% more packets: prose, Russian, Japanese, base64, binary records, and long lists. Sixteen take at most 1% more than before. **One takes 52% more:** a random byte and 19 fixed letters, over and over.
Its random bytes run into its words, and DEFLATE cannot learn that every match is alike.

Four real nodes carried 300 positions a second from `cot-in` for 120 s, with one tablet behind 40 datagrams a second. All 36,000 came, with a p99 of 1.17 s, and 1.09 s in a second run. Before, 28% came in 60 s. Offered 1,200 a second, that site's full packets held 19 or 20.
With a book from its own stream they held 27 at first, and 21 to 25 once updates waited for seconds, since an old time costs more. **So real nodes miss 30 too.**

## A site's own book

The invariant is that a copy of a packet is a copy only with its book. All but the last option are reasoned, and were not built.

| where the book lives | verdict |
| --- | --- |
| In each block | It takes 7 to 23 packets of 64, and one lost packet costs the block. |
| In the log, every 16 blocks, as the study had it | A hole or a shed segment can take every copy. Shedding, rescue, sticks and late tablets each need a rule. |
| In facts, and a node holds back each packet until it has saved that packet's book | Eight places put packets in logs, and each needs a third answer beside true and forged. |
| **In facts, and a term's opening counts only once its book is whole** | Built. Nodes already take no packet of an unknown term, give no receipt before their facts are saved, and put their facts on sticks. The rule is one `if`. The price is a new term at each change. |

- **Packets name the book too,** for 15 bytes. Otherwise a thief could sign a second opening for an old term, and have true packets read as other text. A reader with no facts would do the same.
- **Each piece holds the next one's hash,** so nobody can spoil a book with false pieces. Pieces are outside the quota of envelopes, since a thief could fill that and keep a book from new nodes for good. So nothing bounded what a stolen post key could make nodes keep, until [a quota of facts](a-quota-of-facts.md). A post keeps 32 envelopes back for raising the level.
- **The post drains first.** Without that, the campaign found a report marked `unjudged` though nothing had gone wrong. It then found the same where the drain gave up after 2 s, so a post that cannot drain in 10 s now keeps its book. Under 300 positions a second on real nodes, a change and a reset delayed none by over 0.8 s.
- **A code says whether it uses the site's book.** Before that, a book of four feeds cost rows of CSV 29% more packets than the old codec. Now no feed of 20 takes over 3.5% more than with the built-in book alone. An update that shrinks under twelvefold is coded twice.
- **A book has up to 24 KB.** At 16, the mix of four got 24.0.
- **A third of the samples are given a late clock,** and `cot-in`'s trailer is put back. With those and the new recipe, a long backlog's packets held 21 to 25 where they had fallen to 18.

The simulator counts a packet as synced only once its book is in that disk's synced files. With books left out of what is saved, 1 of the first 3 seeds breaks `durable`.
The campaign's first run found a reader that had been given no books, in five of nine seeds. That constructor now demands them.

Some 300 seeds with changing books then ran, with the variants that each draws. They found the two faults of the drain, and three that need no book: [a reused key](bugs/key-reused-across-a-split.md), a wait after a promotion that a new rule of the checker blamed on catching up, and one of teams' receipts.
A second reader (a model) upheld the simulator's count of copies as stricter only, and asked about the bound on pieces. It did not look for a way round the invariant. A tester (a model) lost nothing on real nodes through power cuts, lost facts, sticks, branches, shedding and 360 changes.

## Wrong guesses

- That fixed tables and one pointer would do for any text. A unit test's repeated sentence took 27% more packets than before, and rows of XML twice as many. The old codec had learnt within each update.
- That a recipe written from knowing a format covers that format. See the quotes.
- That generated labels were like real ones. Only real nodes showed `cot-in`'s stamps, and what waiting costs.
- Letters have one price, so that a secret word's length does not show its letters. An order-1 model might save a fifth of unknown names. It was not built.

The built-in book takes about 3 MB and 12 ms, the first time that a node codes or reads anything with it.
