# Judging by the term that made it

## The problem

A revocation left its key a range of counts, and a branch was judged by its last term. Testers found five ways to bring a thief's updates into the stream through that, and review found a sixth.

The rule is now that an update is judged by the term that first accepted it, and that no term which is followed holds an update of an ended one. Both follow from the signed facts alone, in any order.

## What a revocation says

| option | verdict |
| --- | --- |
| The end of the known tenure, as before | A restart by the thief stands, and so does its promotion under the shared key. |
| The exact last term, and any lower count | A thief's term with a lower count still stands. |
| Every known term | A post may have restarted more often than a message has room for. |
| The tips of the known terms, each with its ancestors | Built, with room for 32. Until a tip's ancestors are all heard of, older terms are followed but not recovered. |
| A last packet too | Withholds the true tail of every lost post. See [K22](bugs/K22.md). |

## Two revocations of one key

| option | verdict |
| --- | --- |
| The highest serial counts | Not built. A node that has the first knows no more than it says, so a second could not undo a mistake. One made among misled tablets could undo the true one. |
| A term must stand under both | Built. A mistake withholds, and `republish` undoes that. An unsure revocation gives way to a sure one. |

Earlier releases' revocations keep their meaning, and end no descendant. Otherwise an upgrade could undo days of stream.

## An honest term that holds a thief's updates

| option | verdict |
| --- | --- |
| Its post starts again when it hears | Tablets deliver the thief's updates before the post acts, or for good if it is dead. |
| The term and its ballot are void | The crew's promotion is undone for no fault of its own, and the site may be left with no post. |
| The term is void, and its ballot stands | Built. Its post bids again, before the thief's part. |

A term holds them by descent, or by recovery. Descent shows in the openings. Recovery showed nowhere, so a post now signs an adoption first. [The campaign](bugs/K39-thefts.md) gives what each rule catches.

## What it costs

A revocation through a node that missed a true term now undoes that term and all after it. Nothing is lost, but readers get a branch notice, and that member's updates wait for `republish`.
A site where a former post is revoked judges all its terms again at each new ballot or opening.

## The finer rules

[The manual](../docs/design/durability.md#void-terms) gives the main rules. These complete them.

A node that may have missed a post's restart makes an *unsure* revocation. The key's other terms may then be followed, but what is stranded of them is withheld. A sure revocation replaces it.

An earlier release's revocation names no terms either. For both kinds, the post signs a *closure*, which lists the terms of that key that it knows. Any other is then void.
It signs as it starts or opens its term, or when it hears of the revocation, but not if the revocation shows that the key had replaced it.
For an unsure one it also waits until two witnesses answer it, since a post that is cut off may have been replaced. A closure stands as a ruling does.

Withheld updates may be honest all the same, so somebody must decide. Their holders tell the mesh how far they go. The decision is a *ruling*: a statement, signed by a post or a spare,
that names a term and says up to which packet to publish it. Anybody can overstate how far a term goes, and a thief can sign more at any time. So the signer first fetches and checks the packets, and
the ruling leaves out any that it could not get. Those stay withheld, and are owed. It has a sum of the others, block by block, and the post publishes only what matches. A post or spare copies each key's first 4,096 to its memory unasked, in case their holders leave, and if it is short of room keeps only sums of the rest. The latest ruling counts, and of two that were made apart a dismissal does. If its signer is revoked, it stands only if the revoking node knew of it.
A post names another member's ruling before it acts on it, in a *reliance*. If the ruling falls, that post's term is void, as after an adoption.

A thief could sign either for a term that stands, to undo it. So before a post opens a term, it repeats the adoptions and reliances of the other keys' terms that it builds on.
Once a term has such an heir, a revoked key's word on it counts only if the heir has repeated it. Until then it counts only if it names another key's ruling or older term, and that is known.

A revocation also lists those that its node knew, and has a *cutoff*: the packets that the node then had. One that is not listed voids no term. If what it names falls, the next post opens at the cutoff, so that only what follows becomes a branch.

Say that a void term began after packet 950, and has a mark for packet 1,000. That may be the only mark left that covers the honest packets up to 950.
So a tablet takes it as a mark for 950, but only once it holds the packets up to there, since a thief can claim to begin anywhere. The post never trusts it.
