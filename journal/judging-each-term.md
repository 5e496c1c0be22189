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
