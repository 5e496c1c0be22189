# Judging the choice of links

The share was measured against the cut of the links held, so nodes that chose badly were asked for less. The bound cannot
replace it: on a real community mesh the bound is 99 packets/s, and no choice that attaches everyone beats 40.

The best choice is NP-hard, so the checker reports one that it has found, which is a proof that it exists. A swap can only narrow cuts
that part the ends of a link given up. So one max-flow between those ends shows whether the swap is progress, and the search
cannot cycle. It starts twice, from the links held and from a spanning forest of the fastest pairs, and its work is capped.

It showed at once what the old figure hid: on one sparse site the nodes held 95 of a possible 123, with a share of 0.94.

A run that offered updates and accepted none counts every tablet as unserved. Read strictly, nobody lacks an accepted update there,
but a post out of everyone's reach must not pass. An idle scenario has no unserved tablets.

We did not excuse a post that is refilling an emptied disk. The promises list when the post may not accept, and that is not among them.
