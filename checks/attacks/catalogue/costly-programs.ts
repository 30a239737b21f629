// Programs that a council could enact, each of which spends all of a block's fuel on one thing. Their
// transactions return the longest outputs, since those raise the limit of `end` (spec X1).
//
// Must hold: no block takes a client over half a slot, unless the spec says that it may.

import assembler from "wabt";
import { CODE, PRESET } from "../../clients/genesis.js";
import { hex, type Hex, prefixed, uint, unhex } from "../../history/scale.js";
import { type Bench, type BlockAttack, times } from "../harness/bench.js";
import { Sr25519Signer } from "../protocol/signers.js";

const OUTPUT_BYTES = 4096;
/** Enough of those outputs to double the limit of `end`. */
const TRANSACTIONS = 500;
/** What a transaction uses that only returns its output, and what it is allowed. */
const IDLE_FUEL = 112_000;
/** Left for each call's own costs, the growth of memory among them. */
const MARGIN_FUEL = 15e6;

/** Addresses. */
const [ADMISSION, RANDOM, KEY, SIGNATURE, ZEROS] = [0, 64, 128, 192, 1024];

const span = (address: number, length: number) =>
  `(i64.const ${(BigInt(length) << 32n) + BigInt(address)})`;
const RANDOM_KEY = span(RANDOM, 32);
const VERIFY = {
  type: "(param i32 i64 i32) (result i32)",
  step: `(drop (call $host (i32.const ${SIGNATURE}) ${RANDOM_KEY} (i32.const ${KEY})))`,
};
const READ = { type: "(param i64) (result i64)", step: `(drop (call $host ${RANDOM_KEY}))` };
const set = (size: number) => ({
  host: "storage_set_version_1",
  type: "(param i64 i64)",
  step: `(call $host ${RANDOM_KEY} ${span(RANDOM, size)})`,
});

/** No price covers these, as spec/README.md admits. A whole block of them would take too long. */
const CACHE_MISSES = "a tenth of a block of loads that miss the cache";

interface Workload {
  /** Of the block's fuel. */
  share?: number;
  host?: string;
  type?: string;
  setUp?: string;
  /** Repeated, with `$x` and the bytes at `RANDOM` new each time. */
  step: string;
}

const WORKLOADS: Record<string, Workload> = {
  divisions: {
    step: "(local.set $y (i64.div_u (i64.const -1) (i64.or (local.get $y) (i64.const 3))))".repeat(
      50,
    ),
  },
  "branches that cannot be predicted": {
    step: times(
      60,
      (bit) =>
        `(if (i64.eqz (i64.and (local.get $x) (i64.const ${2n ** BigInt(bit + 4)})))
         (then (i32.store (i32.const ${RANDOM + 8}) (local.get $n))))`,
    ).join(""),
  },
  [CACHE_MISSES]: {
    share: 0.1,
    // One word in every 64 bytes of the whole memory points to another, in one long cycle.
    setUp: `(drop (memory.grow (i32.sub (i32.const 256) (memory.size))))
      (loop $line
        (i32.store offset=60 (local.get $at) (i32.add (i32.const 60) (i32.and (i32.const 0xffffc0)
          (i32.add (i32.mul (local.get $at) (i32.const 1664525)) (i32.const 0x1b3c40)))))
        (br_if $line (local.tee $at (i32.and (i32.add (local.get $at) (i32.const 64)) (i32.const 0xffffff)))))
      (local.set $at (i32.const 60))`,
    step: `local.get $at ${"i32.load ".repeat(200)} local.set $at`,
  },
  "empty allocations": {
    host: "allocator_malloc_version_1",
    type: "(param i32) (result i32)",
    step: "(drop (call $host (i32.const 0)))".repeat(50),
  },
  hashes: {
    host: "hashing_blake2_256_version_1",
    type: "(param i64) (result i32)",
    step: `(drop (call $host ${span(RANDOM, 4096)}))`,
  },
  "bad Ed25519 signatures": { host: "crypto_ed25519_verify_version_1", ...VERIFY },
  "bad sr25519 signatures": { host: "crypto_sr25519_verify_version_2", ...VERIFY },
  "reads of absent keys": { host: "storage_get_version_1", ...READ },
  "next keys": { host: "storage_next_key_version_1", ...READ },
  "new keys": set(33),
  "new values of 60 kB": set(60_000),
};

export const costlyPrograms: BlockAttack = {
  name: "costly-programs",
  summary: "A valid program spends every unit of fuel on what costs most",
  unjudged: [CACHE_MISSES],
  async build(bench) {
    const budgets = [
      PRESET.beginFuel,
      PRESET.blockFuel - TRANSACTIONS * IDLE_FUEL,
      2 * PRESET.endFuel,
    ];
    // The first transaction, the only one that is not empty, does all of the dispatches' work.
    const transactions = times(TRANSACTIONS, (index) =>
      hex(prefixed(Buffer.alloc(index === 0 ? 1 : 0))),
    );
    for (const [name, workload] of Object.entries(WORKLOADS)) {
      const fuelOf = async (steps: number) => {
        const code = await assemble(bench, workload, [steps, 1, 1], 0);
        const request = { code, entry: "Tessera_begin", input: hex(Buffer.alloc(64)), fuel: 1e9 };
        return (await bench.builder.ask("call", request)).fuel;
      };
      const stepFuel = await fuelOf(2).then(
        async (two) => two - (await fuelOf(1)),
        () => undefined,
      );
      if (!stepFuel) {
        bench.notStaged.push(`${name}: the program is not valid`);
        continue;
      }
      const scale = bench.settings.isShort ? 0.001 : (workload.share ?? 1);
      const steps = budgets.map((fuel) =>
        Math.ceil((0.99 * scale * (fuel - MARGIN_FUEL)) / stepFuel),
      );
      await bench.begin([[CODE, unhex(await assemble(bench, workload, steps, budgets[1]))]]);
      await bench.time(name, transactions);
    }
  },
};

/** With this many steps in `begin`, in the first dispatch, and in `end`. */
async function assemble(
  bench: Bench,
  workload: Workload,
  steps: number[],
  limit: number,
): Promise<Hex> {
  const { host, type, setUp = "", step } = workload;
  const signer = host?.includes("sr25519")
    ? new Sr25519Signer(bench.senders[0].seed)
    : bench.senders[0];
  const data = (address: number, bytes: Buffer) =>
    `(data (i32.const ${address}) "${bytes.toString("hex").replace(/../g, "\\$&")}")`;
  const entry = (name: string, body: string) =>
    `(func (export "Tessera_${name}") (param $input i32) (param $length i32) (result i64) ${body})`;
  const work = (phase: number) =>
    `(call $work (i32.const ${steps[phase]}) (i64.add (i64.const ${phase}) (i64.load offset=32 (local.get $input))))`;
  const isFirst = "(i32.gt_u (local.get $length) (i32.const 69))";
  const text = `(module
    (import "env" "memory" (memory 1))
    ${host ? `(import "env" "ext_${host}" (func $host ${type}))` : ""}
    (global (export "__heap_base") i32 (i32.const 8192))
    ${data(ADMISSION + 1, uint(8, IDLE_FUEL))} ${data(ADMISSION + 17, uint(8, limit))}
    ${data(KEY, unhex(signer.id))} ${data(SIGNATURE, signer.sign(Buffer.alloc(0)))}
    (func $work (param $n i32) (param $x i64) (local $y i64) (local $at i32)
      ${setUp}
      (loop $again
        (local.set $x (i64.add (i64.mul (local.get $x) (i64.const 6364136223846793005)) (i64.const 1442695040888963407)))
        (i64.store (i32.const ${RANDOM}) (i64.rotl (local.get $x) (i64.const 32)))
        ${step}
        (br_if $again (local.tee $n (i32.sub (local.get $n) (i32.const 1)))))
      (i64.store (i32.const ${RANDOM}) (i64.add (local.get $y) (i64.extend_i32_u (local.get $at)))))
    ${entry("begin", `${work(0)} (i64.const 0)`)}
    ${entry("admit", `(select ${span(ADMISSION + 16, 10)} ${span(ADMISSION, 10)} ${isFirst})`)}
    ${entry("dispatch", `(if ${isFirst} (then ${work(1)})) ${span(ZEROS, OUTPUT_BYTES)}`)}
    ${entry("end", `${work(2)} ${span(ZEROS, 1)}`)}
    ${["validate", "nonce"].map((name) => entry(name, "unreachable")).join(" ")})`;
  return hex(Buffer.from((await assembler()).parseWat("costly.wat", text).toBinary({}).buffer));
}
