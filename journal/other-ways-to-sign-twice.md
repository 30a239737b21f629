## In Ordo

Ordo follows S4's waits after `agreed_at` and `foreign_at`, the heartbeat of slot 0, and S5's slot floor from the confirmed clock. Each has vectors, in `restarts.jsonl` and `clocks.jsonl`.
