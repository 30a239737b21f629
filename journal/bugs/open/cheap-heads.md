# `cheap-heads`: cheap offenders multiplied the loss of two honest slips

**Found by** the second reader of the fix of [cheap-offenders](../fixed/cheap-offenders.md). It is of rank 2.

**How it showed.** Two of ten members slipped, and the second lost 16% of its stake. With two more offenders, of a thousandth of that stake each, it lost everything.

**Cause.** The share counted heads. The bound by the others' stakes protected a member only while none of them was as rich as it was.

**No rule keeps both promises whole.** One was that a third who sign twice lose everything, and the other that no offender adds more to a penalty than it staked.
The four above are a third. The two cheap ones can sign twice afterwards, for the very rounds in which the others slipped, so the chain sees the same evidence as if all four had plotted. The first promise then takes all, and the second 16.2%.

**Fix.** We keep the second promise, with the harshest rule that does. It bounds a penalty by what any group of the offenders would pay by its heads, plus what the rest staked. So the penalty is the least of those sums.
The least is always found among groups of the richest, and an incident keeps their stakes.

**Cost.** An offender now counts as less than a head if it staked under about 6 / `seats` of the one that is punished: a hundredth, with 600 seats. So a hundred rich members who plot with a hundred very poor ones lose a quarter, and not all.
The cheapest attack costs what it did, since a third of the seats at the least stake lose everything. `Staking.Richest` takes up to 5 kB for an incident.

**Tests.** In `runtime/test/slashing.test.ts`: "cheap offenders add no more than they staked, though another member has slipped too", and the next, which tries every group.

**A later tester** reported seven offenders of unequal stakes among ten seats, on a real network of both clients. Each one's penalty, when it was reported, was what a search of every group gives: 16.2% in the case above.

## Slips that were far apart

One cheap offence in each half of a lock kept an incident open, so slips that were any time apart counted as made together. Among 600 seats it takes thirty such slips to cost 2%.
Two small cures fail, on paper. Each lets one very rich offender, who loses little, split a third's offences between two incidents:

- If a cheap offender does not keep the incident open, the rich one starts it, and the others straddle its end.
- If an offender starts a new incident when the latest ones were cheap beside it, the rich one offends in the midst of the others.

**Fix.** In version 5 of the program, incidents lie on a fixed grid, so no offender can stretch or split one. One begins with each quarter of a lock and lasts for two. An offender joins the two that are open, and pays by the worse.
While it keeps a seat, elections count it in later ones too, 32 at a time.

**Cost.** Reports are sure to count together only within a quarter of a lock, which is a week in the full preset. It was two. Incidents twice as long would have kept that, and joined honest slips that version 4 kept apart.
A second reader saw that our first form forgot version 4's open incident once its offenders had lost their seats. It now stays open for a quarter to half of a lock. `Slashed` can now come at a block's end.

**Test.** `runtime/test/incidents.test.ts`, and `checks/clients/limits.test.ts` for the fuel.

## What is left

`a-third-does-not-lose-all`: the argument above shows that no rule can mend it, and also protect two honest slips. Its test in `runtime/test/open-bugs.test.ts` is expected to fail.
