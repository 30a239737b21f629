# Testing the model of stake

The history checker computes every state root with a model of its own. Its rules for stake, the council, deposits and prices were
written from the program's two pages by someone who had not seen the program, so that a wrong page would show as a wrong root.

A recorded run reaches few of those rules: nobody ties for the last seat, or reports at the last moment allowed. So `model.test.ts`
has a conformance target build chains from random stakers, and the model must give each root, and refuse each report that the builder left out.

**It agreed at the first try, which proved less than it seemed to.** Every event and error of stake had occurred. But of 20 small
mistakes then planted in the model, such as `<` for `<=` or the first among equals for the last, the test missed 9. The likely cause was that its stakers were
ejected too early, and were too few and too restless for elections to come to a choice. With eight tempers of chain (periods of 3 to 8 blocks, 1 to 16 seats, calm
or full of offences), nodes that rest and return, and reports of exactly the oldest block allowed, it catches all 20. Counting the kinds of event seen was no measure of the test.

The pages were wrong or silent in four places, each settled by running the program:

| The page said | The program does |
|---|---|
| `compute.run` needs 284 units of stack besides its frames | 403 at the time. It moves with the compiled code |
| A page of events ends at "about 2 MiB" | It ends with the transaction that takes its encoding over 2 MiB |
| Vacating a seat uses a change | Not the only seat, which stays |
| `Elected` and `Leaving` "are stored" | Even if empty or unchanged |

A record without a block's events has no fuel figures, and fuel now moves the price. The model then takes the most that the block could have used,
and says that it cannot judge the block if that would make it full. Guessing would have turned a gap in the record into a false violation.
