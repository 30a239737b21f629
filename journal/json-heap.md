
## In Ordo

Ordo charged a request for its text, but parsed up to 16 MiB in one step and kept the tree while the batch took turns.
It now counts brackets, commas and colons first. Over 262,144 it refuses the request unparsed, and otherwise charges 64 bytes for each before it parses.
A full batch of 4,096 calls may thus have 64 items a call. The test is "a request that would be huge once parsed is refused unparsed" in `ordo/test/rpc.test.ts`.
