# The last independent record

A tester (a model) who wrote none of tidecast used it as a rescue group would, from the README and `docs/operating`. It read the map's page for its selectors, and a few tests to stage a hole.
It recorded what clients sent and got back, and held that against the promises. The machine's load was 100 to 600 on 32 cores, so it judged truth and not speed.

**It found six wrong answers, and no loss or hang.** All six are fixed, and each script that showed one was run again on 3bb71157, where nothing false was seen.

## The promises

| From | Promise | Judged by |
| --- | --- | --- |
| The brief | An accepted update is on three disks, and is not lost. | The recorded check, and `cluster`. On 40 nodes, each line, order and note is in the stream once. |
| The brief | Each node delivers one prefix, with no gap or repeat, and gets all of it in the end. | The same. All 40 streams must be equal, and so must three readers that ran through the faults. |
| The brief | The post refuses or delays what does not fit. Tablets get 85% of the cut, with a p99 under 5 s. | Only `cluster` |
| The manual | A report is published once. With no post, crews in reach hear an SOS and its end. | The record of 40, and small sites |
| The manual | An order rings on its addressees and nobody else, once. Lists name just them, and nobody falsely. | Every map's panel and the post's lists, about every 3 s |
| The manual | Chat and notes do not ring. Messages and files are on the map. | The same, and Chromium |
| The manual | An SOS rings everywhere, and again at the post until it is marked. "Seen" means that a person marked that press. | The same |
| The manual | Call signs, teams, duty and observers outlast a takeover and a split. The post does not wait for an observer. | The record of 40, and a small site |
| The manual | A search gives exactly its matches. An export says who acknowledged, and gives no time that is too early. | The tester's own filter of the stream, and its own times |
| The manual | What a node cannot know is marked. A thief's words are withdrawn. | Small sites with a hole, or a stolen spare |

## Forty nodes

Each node had a map, five had Chromium, and three had a stand-in for ATAK. One was an observer behind 30 datagrams a second. A log fed 60 lines of about 1 KB a second.
A scripted shift came first, with a takeover and a split in which the spare was promoted. Then came twelve faults in a drawn order: kills, freezes, splits, two more promotions, and killed maps. Clients gave orders, acknowledged, called and replied throughout.

| Commit | Updates | Recovered | Orders | Acknowledged on maps | Calls | Notes | Looks at maps | Lists judged | Rows of the export | False |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 44e1466f | 47,506 | 4,304 | 135 | 314 | 38 | 257 | 15,039 | 1,725 | 1,589 | Finding 1 |
| 10897b15 | 36,276 | 4,483 | 156 | 403 | 33 | 281 | 8,119 | 1,045 | 1,749 | Finding 6 |
| 3bb71157 | 36,955 | 3,338 | 162 | 398 | 34 | 291 | 8,558 | 1,114 | 2,043 | None |

The first run's checks also raised 22 alarms that were the tester's own mistakes. For one, it expected the post that gave an order to be listed for it. Those checks were corrected before the second run, with no second reader. Finding 1 was seen by reading the screens, and no check had asked for it.

## The other runs

| What | Commits | Result |
| --- | --- | --- |
| The recorded check, seeds 731 to 733 and 1731 to 1733 | 10897b15 | All 6 pass. |
| The recorded check, seeds 741 to 750 and 1741 to 1750 | 3bb71157 | All 20 pass, with 387 faults, 133,814 updates and 1,529,075 entries. |
| `tidecast demo` | 44e1466f, 3bb71157 | Every tablet got all 7,200 updates. |
| `cluster`: 48 nodes, 300 updates a second from a mixed feed, and the post killed for 25 s | The same | All seven promises that it judges were kept. The last run got 88%, with a settled p99 of 3.2 s and 18.7 s over the whole run. Both said OVERLOADED. |
| The runbook, on 14 network namespaces with discovery | 44e1466f, 3bb71157 | Both changes of post, a district, giving the role back, a revoked post, a new spare and three late tablets went as written. Every line is in the export once. |
| The crew card, a stolen spare and then a new tablet | 44e1466f, 3bb71157 | The card's words are the screen's. The thief's order and reply were withdrawn, and its "seen" was undone. |
| An observer behind 30 packets a second, under a load of 100 | 44e1466f, 3bb71157 | In the last run the post went from 37 to 100 a second. Orders came in about 1 s, and a marker in 17 to 42 s, under a bar that said "Catching up". |
| ATAK's codes | As the forty | Four mistyped codes acknowledged nothing, and the right one acknowledged its order. |
| `to_unsure`, trackers, ringing again through a takeover, no post, damaged sticks | 51d45ef9, 3bb71157 | Nothing false but finding 5 |
| A roster of 6,000, with four nodes running | 10897b15 | The live page fetches 6 kB a second. The dispatcher's "Who has not?" fetches 84 kB, over loopback, while it is open. |

## What was found

| | Wrong answer | Entry |
| --- | --- | --- |
| 1 | A reply to an SOS was shown under the caller's enrolled name, which was another boat's call sign. With a second addressee it went to that boat, and not to the caller. | [A reply names another crew](bugs/reply-names-another-crew.md) |
| 2 | Beside a hole, a retried "safe" ended a later SOS on every map and in ATAK. The manual said that it could not. | [A retry borrows its first try's surety](bugs/retry-borrows-its-first-trys-surety.md) |
| 3 | Once the hole was filled, that SOS was shown and listed twice. | The same |
| 4 | `read` called a whole record incomplete, and printed an SOS twice, if a losing post was exported. | [A resent report is called stranded](bugs/stick-calls-a-resent-report-stranded.md) |
| 5 | At a post that could not read its state, `crew` gave old teams as fact. | [Stale teams](bugs/crew-lists-stale-teams-as-fact.md) |
| 6 | After the fix of 1, `read --sender` gave the post's replies as a renamed crew's reports. | [A search finds the post's reply](bugs/search-by-sender-finds-the-posts-reply.md) |

The dispatcher's form [could send nothing beside a hole](bugs/dispatcher-sends-nothing-beside-a-hole.md), and said so. That is fixed too.

The drawn faults found none of the first five. They came from a renamed crew, a hole or a losing post, staged by hand on real programs. Finding 2 had passed its unit tests and a second reader.

These remain, and are not false:

- An order that is cancelled by command rings on the map under its subject, and not its words. The manual now says so.
- Both sides of a split can give one call sign to two tablets. An order then rings on both, and its list has that name twice. A warning was added, which the tester did not try.
- A call sign may be a team's name. An order to it goes to the crew and the team.
- **Messages** neither lists nor counts a tracker's alarm. The red panel has it.
- `tidecast sos` gives a repeating tracker the time of its latest repeat.

## Not tried

- Real tablets, radios and ATAK, Android, the Debian package and its services, and Prometheus. Nodes were started by hand, and only the metric of an unseen call was read.
- MQTT, an upgrade from a release, the runbook's relay for a slow tablet, and a base map.
- Sound that a person hears. The tester asked the page whether it was sounding.
- Wiped disks and power cuts on 40 nodes, which only the recorded check's seven had. Wrong clocks. Shedding: the holes were made by deleting a file of the log.
- The times of `heard`, a district of 200, a boat behind an observer, and a search of three days' log.
- Rate and delay on a quiet machine.

The tester's scripts are not in the repository. The entries above name the tests that now cover the findings.
