# Updates that a third holder had shed were lost with two disks
- State: no fix possible
- Kind: loss
- Case: K8, and trial 216759 of `lab/campaign-trials-fail`
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it showed.** Trial 216759 ends without updates 116 to 404 of term 1.

**What the disks say.** I read every disk four times a second. Only nodes 0, 2 and 5 ever had those updates, since the site was split. Node 2 has room for 384 packets, and the stream reached 922. It had shed them by 6.75 s, when 0 held them all and 5 most. The disk of 0 is emptied at 14.1 s, and that of 5 at 18.2 s. After that no log or branch has any of them. No node deleted a last copy.

**Why no system can keep them.** Take a post and two tablets, of which one has room for *Q* bytes. Nothing fails, and a publisher offers random bytes at a rate that the links carry.

1. `rate` says that from 60 s on the tablets get 85% of what is offered. They get only what is accepted, so in time the post accepts more than *Q* bytes.
2. Now empty the other two disks. All that is left of the site is *Q* bytes.
3. Random bytes do not compress. So two different streams leave the same *Q* bytes, and no program can tell from them which was published.

So every system either stops accepting for good, on a healthy site, once its third largest disk is full, or can lose an update with two disks. Coding across the disks does not help, since step 2 counts bytes. Nor does
refusing only for the first minute of a split, which would save this trial: the same trial with a longer split then loses.

**Why refusing is no fix.** It trades a loss that takes two destroyed disks for a site that carries no orders with nothing wrong. `durable` promises an update while any copy survives, and here none did.

**What could be fixed, and is.** Where the disks have room for more copies, [tablets take turns](tablets-that-shed-together-leave-one-copy.md) so as not to waste it, and [each sheds only on two proofs](../two-proofs-and-one-deadline.md). Where they have not, the status warns, and says how much is on one disk.

**A second reader upholds this.** Step 2 counts bytes, so it holds for any layout of copies or code. It covers only a site whose surviving disks are smaller than the stream. It does not cover [a second copy that is merely slow](slow-second-copy-is-not-awaited.md).
