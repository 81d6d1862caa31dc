# forced_majority_commits_on_lower_side

**Found by** simulator seed 82016715.

**How it showed.** After restores, three forced voters had one history through position 6, and two had another through 17. The three chose two more entries. Milliseconds later the longer log rejected them, so entries from after the forced start went to saved copies.
On real processes, 60 such groups end on the longer side with saved copies of the other. The earlier build passed that run too, since no write met the short window.

**Cause.** A resync noticed the fork, ignored the other side, and left the decision to `ForkResolver`, which acts only once the nodes vote.

**Fix.** A resync applies the same priority to its listings. A replica on the lower side is saved, reset and copied from the higher one before its node votes (`CopyPage.findReplacingHeader`).

**Rejected, by reasoning.** A fence on the heap until the other side answers. It must end if that side fails, and the later commits are then lost at its return.

**Cost.** The start waits for those saves, one group of a page at a time. A node with a full disk cannot save, and leaves the fork to `ForkResolver` as before. So does a fork that the headers do not show.

**Test.** `ForcedResyncScenarioTest.majorityCommitsNothingOnTheLowerSideOfAListedFork`.
