# One name for each update

**Problem.** The post knows an update by its publisher, counter and content, but readers got none of that. Five programs made up substitutes: the first place, a hash kept only for short orders,
a hash of sender, time and text, the cursor as text, and equal text. Each failed somewhere. A retry across a split has two first places, and two orders may have the same text.
Testers showed acknowledgements lost, removals that hit a newer SOS, and orders shown twice.

**Chosen.** Every node works out a 16-byte name as it reads (`packet.Record.Name`), and delivers it. The log stores nothing more. These options were weighed by reading, and only the chosen one was built.

| question | option | why it lost or won |
| --- | --- | --- |
| What a page holds | The name | 16 bytes for each entry that no compression shrinks. |
| | The publisher and counter | Won. A feed's entries share the publisher, which compresses to a copy. |
| Its length | 8 bytes, as the roll call's hash had | A reader that keeps the names of 10⁹ updates would meet a collision 3% of the time. |
| The label | Leave it out, as the test for a repeat may | Two removals under one reused key would share a name. One name for two updates can acknowledge the wrong order, while two names for one only lose an acknowledgement. |
| A report | Sender, time of sending and text | A retry under a key may have another time. So its publisher names it, and a restated copy carries the first one's name. |
| Old pages, which have no publishers | No name, or another than the log gives | Every reader would need a second rule, and a removal made from the log would miss on a tablet that had read a page. |
| | Name all that earlier releases logged by first place | Won. It costs a note on a recovered record. A retry across a split that an earlier release logged still has two names. |

**Cost.** A SHA-256 of each update for each reader, 19 bytes in a framed delivery with labels, and 42 in JSON. Packets are version 12, and the log is format 4.
