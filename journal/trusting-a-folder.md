# Trusting a folder

## The problem

A restored folder was [known by its files' times](knowing-a-restored-folder.md), and each tester found another tool that left those alone. An exact image leaves no sign at all. We wanted a rule that needs none.

## Options

Only the last was built. The others were reasoned.

| option | verdict |
| --- | --- |
| A disk takes a new name at every start. | Safe. But after a blackout nobody has a vote, so the post waits for every tablet. |
| A post that starts always needs its panel. | Ends the promise that it goes on with any two tablets, and an image beside the panel that it had left still passes. |
| A restarted node counts once it hears a pulse. | A pulse can overtake the panel and the mark that the node has forgotten. |
| **A restarted node counts in a takeover once the post has briefed it.** | Chosen. |

A spare or member of the panel floods a question with a random round, and the post signs its newest panel and its mark in reply. The node is briefed once it has both. That is kept only in memory, so no restore brings it back.
A takeover without briefed nodes needs every member but the post and one other. So a spare still takes over after a blackout, if the site is nearly whole.

## Wrong guesses

- I expected to delete the anchor and the checks of file times. They stay: a post that restarts has nobody to brief it, and [no rule can tell its image](bugs/post-restored-from-an-image-uses-numbers-again.md) from a post that must go on. They catch its ordinary copies, and only ever make a node wait.
- I let an upgraded post trust a spare whose folder was upgraded too. That folder may have been emptied before the upgrade.
- I let a failing post's unsaved answer count towards a fresh panel. After a restart it could then bid on the old one, so the spare must inherit that.
- I let the status go on showing `takeover` for a spare that was only set to take over, and assumed that a restarted spare is quiet for 4 s. [Both left sites waiting](bugs/spare-looks-ready-before-it-is.md).

## A takeover on every other member's answer

It is tempting to let a spare that is no heir take over once everyone but the post has answered. It was reasoned, and not built. That post counts no rival, so it must go on with any two tablets.
Cut it off, and give it two that were emptied after they answered, or two that it has enrolled unknown to the spare. Both posts then accept. So the spare needs the post's answer, its revocation or `promote`.

## Cost

With the simulator's `old` disk an exact image, campaign seeds 0 to 299 pass. The time with no accepting post was not measured again, and the panel's model has neither images nor ceding.
