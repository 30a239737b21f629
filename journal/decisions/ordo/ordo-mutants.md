# Generated bugs for Ordo (2027-01-05)

A pair is meant to survive any one bug in either client, and bugs that are written by hand test only what their author
thought of. So `bin/ordo mutants list` generates them: a negated condition, a moved boundary, a dropped statement, and so on.
Those who use them write the other client, so the list gives a part, a file and a line, and never Ordo's text.

| Question | Chosen | Not chosen |
|---|---|---|
| Where the change is made | In the compiled code as it loads, by `test.plant = "mutant-ID"`. It adds 0.7 s to a start, and any number run from one build | A built copy for each mutant, which a scenario would have to be told of, and shipped to each host |
| Which lines | Those that a real pair ran at least 5 times. That leaves about 4,600 mutants in 15 parts | All lines. Most of the rest run only at the start, or never in a short run |
| What an id is | A digest of the file, the line's text and the change, so a failure can be replayed after a mend elsewhere | A position in a list, which every edit moves |
| The order | The parts take turns | Uniform. A quarter would be in `network/`, and 3 percent in the builder |

A line that is edited drops out of `busy-lines.txt`, and a test fails when too few are left. To make the list again:

```sh
NODE_V8_COVERAGE=/tmp/coverage bin/lab run lab/scenarios/short/pairs-disagree.toml \
  --set streams.everyday.rate=40 --set 'streams.everyday.ops={ mix = 1 }'
bin/ordo mutants cover --file /tmp/coverage
```

A mutant prints `the mutant ran` when its change first runs. That does not show that it changed anything: a moved
boundary may never be met.
