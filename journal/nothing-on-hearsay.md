# Keeping a stranded branch until it is seen in the stream

## The problem

Ten thousand random seeds lost nothing, yet five short stories each lost accepted updates. They had one root: a node deleted something
because of what it had been told, or had not been told.

| Story | What was believed |
| --- | --- |
| Three islands settle each other's branches, and a fourth term has neither | A settlement held for good, though the history with the new copies had itself been stranded. |
| A post says accepted, dies before saving its mark, and its witnesses are wiped | A tail with no mark was never accepted. |
| A holder's disk is full for 10 s | Joining the new term mattered more than the copy. |
| One bad bit in a branch of 1,000 | Blocks had to return in order, so 872 good updates waited for ever. |
| A second export from a damaged post | The stick should match the node. |

Each is a test in `rescue_keeping_test.go` or `stick/adding_test.go`. The first three fail at the earlier ledger, and so do 14 of its sequences of up
to three coarse moves.

## Choices

**A holder reads the new copies itself.**

| Option | Outcome |
| --- | --- |
| Never delete a branch | Not built. It is safe, but each branch would cost its size for good, on tablets that are short of room. |
| A settlement names the history that holds the copies, and a node in that history believes it | Sound if the post is right. But the post had just been shown to take two different updates for one. |
| The settlement only says where to look | Chosen. A node compares 8,192 packets at a time, so memory is flat. Recovered updates come in order, so each search starts where the last ended. |

A settlement that is only a hint need not be saved or flooded. So claims and settlements stopped being facts, and with them went the cap of
4,096 claims, which any tablet could fill, and the call every 4 s for a holder that had drowned. The price: a post that restarts in the middle
of a rescue fetches the branch again from its start. It publishes nothing twice.

Pieces are compared, not whole updates. I first planned to assemble them, but an update that straddles two searches then looks like a
fragment to both, and keeps its blocks for ever.

**Unmarked tails come back too.** Saving the post's mark before it answers would add a sync to every acceptance, and would not help a tablet
that holds the packets and never heard the mark. An unmarked update ended as Unknown, so delivering it is allowed.

That had a cost which I had not foreseen. In seed 453 a rolled-back post rescued a tail that its publisher was retrying at that moment, so
ordinary retries came out flagged as recovered, and might have passed earlier ones. A recovered update now waits while its publisher is working
up to it.

Even so, in one seed of 6,000 tablets finished decoding a few blocks after they had answered an emptied post, and those came back as recovered with
no promotion. Nobody had been told of them, so the checker now allows that for an update that no other term acknowledged.

**An update that may lie in a hole is set aside.** At first it waited 30 s and was then published again. The audit had the only good holder return
after 45 s, and readers got the update twice. No timeout is safe, so it waits for the mend, or for a poll in which every tablet has answered.

**The tail stays in the log's files until its copy is synced.** Before, a node left the mesh while it copied, and three timeouts decided when to
give up. Now the log forgets the tail at once but writes nothing, as on a full disk, so the node joins its new term immediately. After a crash the
folder is simply the old log, a little shorter. Renaming segments would need no room, but the fork's segment must still be split, and a disk that
refuses writes may refuse renames.

**A term opens past a hole.** Answers list what each voter can supply, so the post knows without a timeout that nobody has a block. It still wants
every tablet's answer, or a promotion, for a hole from its last term: a publisher may be retrying an update that lies in it.

I did not open a term beyond a damaged *last* block. The new term cannot sign the rest of that block. Starting at the next one would leave
numbers that an unmarked tail on some absent tablet also uses.

**A post still refills before it accepts.** In seed 213284 that takes 73 s over one link of 40 packets/s, and breaks `rate`. Opening at once and
filling in behind would pass, but the post could not tell a retry of an old key from a new update. Finding a publisher's previous counter in the
recent log is nearly a proof, and fails after a branch.

**A stick is a ledger.** Export and import were two copies with different rules, and each had a bug. They are now one operation, so a stick
that is given another history shelves its own tail as a node would.

## Getting a branch to the post

Twelve nodes, with three bridges of 100 packets/s between the islands, one of them far round, and a branch of 21,239 packets
(`TestALongBranchReturnsOverTheWholeCut`):

| Way | Packets/s |
| --- | --- |
| A flooded call for each block, answered along one path | 83 |
| Heights from one flood; wants go to whichever neighbour owes least and least long | 143 |
| The same, with holders ranked above all other nodes | 297 |

The middle row surprised me. The flood reached the far bridge through the holders' own island first, so that bridge pointed the wrong way.
With equal shares and no memory, a neighbour that claimed packets and never sent them was also asked first every time; a lapsed want now counts
against it. On real processes, the audit's `long-branch` at seed 101 had missed `eventual` by 3 s, and now passes.

Beside a flat-out publisher the old rescue queued one block for each turn of the waiting room, and got about 40 packets/s of 300. It now gets half,
or nine tenths while that ends it in 50 s. Giving it everything would keep `admission` for a somewhat longer branch, but would stop fresh
updates for as long as an hour's branch takes.

The courier, which fetches old history, solves a similar problem. It finds holders by asking, within one history. Here the holders must speak
first, and relays are in another history than the packets, so the two stayed apart.

## Two promotions

In seed 403621 the post was promoted, was held up by its disk, and then outbid the spare that the operator had turned to. Terms cannot tell
which word came later, and clocks do not agree. But each node knows how long ago its own came, so calls now carry that age, and a fenced node
with a younger promotion takes over again. Putting the age in the ballot does not work: a ballot may wait out a partition, and then looks new.

## What the wider campaign found

The first 800 seeds with upheavals failed 17 times. Five had the same packets rot on many disks, and in the four that I traced a node stood at one
block for good after its neighbour's hole was mended. Ten had quotas of about a second of the stream; where I looked, a reader had been told that its
updates were trimmed, which is right. Segments are now at least 512 packets. Two were the checker, which did not know that a second promotion can
make a stranded history the stream again.

The ledger's own random test of bad disks found three more, each in one seed of some hundreds:

- **A wait grew by the post's uptime**, when the post was blocked at its first look at a branch with a gap.
- **A read that failed once lost a packet for good**, on the shelf or just before a salvage. Such packets are now carried along and tried again.
- **A retry was published twice.** One failed read emptied the index, and the same disk then failed reads of the log while it was made again. The post
  now takes nothing new until those holes are mended, or nobody in reach can mend them.

## The finer rules

[The manual](../docs/design/durability.md#branches) gives the main rules. These complete them.

Every node keeps an account of the stranded packets that are still *owed*: those that a mark covers beyond a fork, or that a ruling admits. The post adds what holders have claimed, until the next revocation, or until every tablet has answered in its term and none has a mark for it.
The post signs a *repayment* for what it has published, and every node keeps that for good. It keeps the mark too, which is owed again if the payer's term is void. Unpaid marks flood, so the knowledge outlasts any holder or post. While any are owed, `export` and `read` fail. The post warns of those that nobody in reach holds.
A reader with a bare number in a tail that was never marked is not sent back. A sure opening shows where that tail begins, and so does a post that signs where its marks ended as it resigns.

| case | what happens |
| --- | --- |
| The holder has under 1.2 MB free | It leaves the branch in its log, and keeps the new term's packets in memory. |
| The holder's disk fails to read the branch | It erases nothing, and keeps the new term's packets in memory until it can read. After a minute it renames each file that fails to `log/unread-*`, stores the new term, and goes on trying. |
| A node starts, and cannot read the end of its log | That end stays in the log only if `ledger.state` says that the log was wholly of the newest term. Otherwise the node waits 15 s for its disk, and then treats it as a branch. |
| A stranded packet is [past mending](../docs/design/durability.md#packets-that-cannot-be-read), and no other holder has it | Its updates cannot be published, nor what their publishers compressed against them in the same block. [Digests](../docs/design/packets.md#digests) prove the other packets under its signature. The holder keeps whatever has not been published. The post waits 10 s for a good copy, and then publishes what follows. |
| A branch ends in a torn write, with no signature | The holder keeps and claims that end, since another may have the signature. It is not counted in `stranded_branches`. |
| The post can verify nothing more of what is claimed | It says so. Holders then look for all that they hold in their own stream, since an earlier term may have recovered it. |
| The post finds damage in its own log | It takes back its settlements, so holders claim again whatever they still have on the shelf. |
| The new history has a hole, which might already hold a stranded update | That update waits, so as not to be published twice. Once 4,096 packets of a branch are waiting, the rest of it waits too. It is published if the hole is mended and does not have it. It is also published once the post has heard from every tablet that none can mend the hole. |
| A publisher was answered `unknown` | That update may come back with the branch. So after a promotion, and until every tablet has answered and every branch is back, a busy post answers a keyed offer with `unknown` in place of `refused`. |
| A reader brings a cursor from a term that this node has not heard of | The node waits 5 s to hear of the term. If it does not, the reader is told to start from update 1. |
