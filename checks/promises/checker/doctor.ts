// Tells one lie at a time in a true record, to show that each check can fail.

import { hex } from "../../history/scale.js";
import { Code } from "../common/answers.js";
import { encodeHeader } from "../common/headers.js";
import { EVENTS_KEY, hashOf } from "../common/program.js";
import type { Line } from "../common/record.js";
import { check } from "./check.js";
import { alsoSaying, answerTo, flipped, type Lie, saying } from "./lies.js";
import { operatorLies } from "./operator-lies.js";
import { paymentLies } from "./payment-lies.js";
import { Runs } from "./runs.js";

/** Says whether every lie was caught that has those words in its name. One that fits no line is named, and passed over. */
export function doctor(lines: Line[], words = ""): boolean {
  const honest = check(lines);
  const runs = new Runs(lines);
  let missed = 0;
  const lies = [chainLies, otherLies, paymentLies, operatorLies].flatMap((of) => of(runs));
  for (const { promise, name, fits, tell } of lies.filter((it) => it.name.match(words))) {
    const at = lines.findLastIndex(fits);
    if (at < 0) {
      console.log(`no such line  P${promise}: ${name}`);
      continue;
    }
    const doctored = check(lines.toSpliced(at, 1, ...tell(lines[at])));
    const isCaught = doctored.surprises(promise) > honest.surprises(promise);
    console.log(`${isCaught ? "caught" : "MISSED"}        P${promise}: ${name}`);
    if (!isCaught) missed++;
  }
  return missed === 0;
}

/** Lies about blocks and their states. */
function chainLies(runs: Runs): Lie[] {
  const finals = runs.lines.filter(({ method }) => method === "chain_finalizedHead");
  const hashIn = ({ result }: Line) => hashOf(hex(encodeHeader(result)));
  const finalHashes = new Set(finals.map(hashIn));
  const old = hashIn(finals[0]);
  const isAccount = ({ params, result }: Line) => params[0].length > 150 && result.length === 162;
  const isIntact = (line: Line) => runs.of(line).lost.length === 0;
  const [join] = runs.linesOf("joined");
  const joined = finals.find(({ result }) => Number(result.number) === join?.number);
  const isLongAfterJoin = (line: Line) =>
    joined && line.node === join.node && (runs.before(line)?.time ?? 0) > join.time;
  return [
    {
      promise: 1,
      name: "a finalized header with another root",
      fits: ({ method }) => method === "chain_finalizedHead",
      tell: saying((header) => ({ ...header, stateRoot: flipped(header.stateRoot) })),
    },
    {
      promise: 3,
      name: "a justification for another round",
      fits: answerTo("tessera_justification"),
      tell: saying((justification) => `0xffff${justification.slice(6)}`),
    },
    {
      promise: 7,
      name: "another program's version",
      fits: answerTo("state_getRuntimeVersion", ({ params }) => params[0]),
      tell: saying((version) => ({ ...version, specVersion: version.specVersion + 1 })),
    },
    {
      promise: 16,
      name: "an old finalized head",
      fits: answerTo("chain_getFinalizedHead"),
      tell: saying(() => old),
    },
    {
      promise: 16,
      name: "lower progress, on a whole disk",
      fits: answerTo("tessera_status", isIntact),
      tell: saying((status) => {
        const progress = { ...status.progress, finalized: { hash: old } };
        return { ...status, caughtUp: false, head: null, finalized: null, progress };
      }),
    },
    {
      promise: 17,
      name: "catching up, for a finalized block that a joined node holds",
      fits: answerTo("state_getStorage", (line) => isLongAfterJoin(line) && isIntact(line)),
      tell: (line) => {
        const params = [line.params[0], hashIn(joined!)];
        return [{ ...line, params, result: undefined, error: { code: Code.CatchingUp } }];
      },
    },
    {
      promise: 18,
      name: "genesis as the head, on an empty disk",
      fits: (line) =>
        line.method === "chain_getBlockHash" &&
        line.params.length === 0 &&
        line.error?.code === Code.CatchingUp &&
        !isIntact(line),
      tell: (line) => [{ ...line, error: undefined, result: hashOf(runs.setup.header) }],
    },
    {
      promise: 24,
      name: "other events for a finalized block",
      fits: answerTo(
        "state_getStorage",
        ({ params }) => params[0] === EVENTS_KEY && finalHashes.has(params[1]),
      ),
      tell: alsoSaying((events) => `${events}00`),
    },
    {
      promise: 25,
      name: "another balance at a finalized block",
      fits: answerTo("state_getStorage", (line) => line.params[1] === old && isAccount(line)),
      tell: saying(flipped),
    },
    {
      promise: 26,
      name: "a balance that no head had",
      fits: answerTo("state_getStorage", (line) => !line.params[1] && isAccount(line)),
      tell: saying(flipped),
    },
    {
      promise: 27,
      name: "null for a finalized header",
      fits: answerTo("chain_getHeader", ({ params }) => params[0] === old),
      tell: saying(() => null),
    },
    {
      promise: 30,
      name: "a proof that lacks a node",
      fits: answerTo("state_getReadProof", ({ params }) => params[1] === old),
      tell: saying(({ at, proof }) => ({ at, proof: proof.slice(1) })),
    },
    {
      promise: 31,
      name: "a skipped finalized notice",
      fits: (line) =>
        line.method === "chain_finalizedHead" &&
        finals
          .filter(({ feed }) => feed === line.feed)
          .slice(1, -1)
          .includes(line),
      tell: () => [],
    },
    {
      promise: 36,
      name: "a receipt for another block",
      fits: isReceipt,
      tell: saying(() => ({ finalized: old })),
    },
  ];
}

function isReceipt({ type, result }: Line): boolean {
  return type === "update" && !!result.finalized;
}

/** Lies about signing, transactions and a node's health. */
function otherLies(runs: Runs): Lie[] {
  const isLogWithVotes = answerTo(
    "tessera_signingHistory",
    ({ node, result: { logs } }) =>
      !runs.node(node)!.isPaired && logs[0]?.trusted && logs[0].votes.length > 0,
  );
  const withLog = (change: (log: any) => object) => (history: any) => ({
    logs: history.logs.map((log: any) => ({ ...log, ...change(log) })),
  });
  const hasNoRival = (line: Line) => {
    const submissions = runs.linesOf("submit");
    const { sender, nonce, lastBlock } = submissions.find(({ hash }) => hash === line.hash)!;
    const ofNonce = submissions.filter((it) => it.sender === sender && it.nonce === nonce);
    return !lastBlock && ofNonce.length === 1;
  };
  const asPass = (vote: any) => ({ ...vote, kind: vote.kind < 2 ? vote.kind + 3 : vote.kind });
  const forOtherTarget = (vote: any) => ({ ...vote, hash: flipped(vote.hash) });
  return [
    {
      promise: 10,
      name: "a second target in a signing history",
      fits: isLogWithVotes,
      tell: alsoSaying(withLog(({ votes }) => ({ votes: votes.map(forOtherTarget) }))),
    },
    {
      promise: 10,
      name: "a pass beside a vote, from a key that was not restored",
      fits: isLogWithVotes,
      tell: alsoSaying(withLog(({ votes }) => ({ votes: votes.map(asPass) }))),
    },
    {
      promise: 11,
      name: "a trusted log that forgot its votes",
      fits: isLogWithVotes,
      tell: saying(withLog(() => ({ votes: [], floor: { set: 0, round: 0 } }))),
    },
    {
      promise: 11,
      name: "a trusted log that forgot only a seal of its first minute",
      fits: isLogWithVotes,
      tell: saying(
        withLog(() => ({ last_slot: 0, slots: Array.from({ length: 5000 }, (_, at) => 60 + at) })),
      ),
    },
    {
      promise: 11,
      name: "a restored log that forgot what it had sealed before its backup",
      fits: (line) => isLogWithVotes(line) && runs.of(line).lostNow.includes("old-mirror"),
      tell: saying(withLog(() => ({ last_slot: 0, slots: [] }))),
    },
    {
      promise: 22,
      name: "a crash",
      fits: ({ type }) => type === "exit",
      tell: (line) => [{ ...line, isPlanned: false }],
    },
    {
      promise: 28,
      name: "a nonce that is held back for no reason",
      fits: answerTo("system_accountNextIndex"),
      tell: (line) => [{ ...line, result: undefined, error: { code: Code.Behind } }],
    },
    {
      promise: 33,
      name: "a used nonce",
      fits: answerTo("system_accountNextIndex", ({ result }) => result > 50),
      tell: saying(() => 0),
    },
    {
      promise: 33,
      name: "a nonce past one that nobody has sent",
      fits: answerTo("system_accountNextIndex"),
      tell: saying((nonce) => nonce + 1e6),
    },
    {
      promise: 34,
      name: "an accepted transaction that vanished",
      fits: ({ type, error, lastBlock }) => type === "submit" && !error && !lastBlock,
      tell: (line) => [line, { ...line, hash: flipped(line.hash), nonce: 1e6 }],
    },
    {
      promise: 34,
      name: "an accepted payment that was left to expire",
      fits: (line) => line === runs.linesOf("submit").find(({ error }) => !error),
      tell: (line) => {
        const terms = { hash: flipped(line.hash), sender: flipped(line.sender), nonce: 0 };
        return [line, { ...line, ...terms, birth: 0, lastBlock: 63, isWatched: false }];
      },
    },
    {
      promise: 37,
      name: "invalid, for one that was finalized",
      fits: isReceipt,
      tell: saying(() => "invalid"),
    },
    {
      promise: 37,
      name: "invalid, for one whose rival ran",
      fits: ({ type, result }) => type === "update" && result.usurped,
      tell: saying(() => "invalid"),
    },
    {
      promise: 38,
      name: "usurped, by one that did not run",
      fits: ({ type, result }) => type === "update" && result.usurped,
      tell: saying(({ usurped }) => ({ usurped: flipped(usurped) })),
    },
    {
      promise: 39,
      name: "a refusal of a payment that is within its era",
      fits: ({ type, error, lastBlock }) => type === "submit" && !error && lastBlock,
      tell: (line) => {
        const terms = { hash: flipped(line.hash), nonce: 1e6, birth: 0, lastBlock: 1e6 };
        return [line, { ...line, ...terms, error: { code: Code.Behind } }];
      },
    },
    {
      promise: 39,
      name: "not confirmed, for a forgery",
      fits: ({ type, isForged }) => type === "submit" && isForged,
      tell: (line) => [{ ...line, error: { code: Code.Unconfirmed } }],
    },
    {
      promise: 42,
      name: "an alarm",
      fits: answerTo("tessera_status"),
      tell: saying((status) => ({ ...status, alarm: true })),
    },
    {
      promise: 59,
      name: "outbid, for a transaction that the node keeps",
      fits: (line) => line.type === "resend" && !line.error && hasNoRival(line),
      tell: (line) => [{ ...line, error: { code: Code.Outbid } }],
    },
    {
      promise: 61,
      name: "success, for a rival with no higher tip",
      fits: ({ type, error, lastBlock }) => type === "submit" && !error && !lastBlock,
      tell: (line) => [
        line,
        { ...line, hash: flipped(line.hash), sent: line.time + 1, time: line.time + 2 },
      ],
    },
    {
      promise: 62,
      name: "success twice on one connection",
      fits: ({ type, isRepeat }) => type === "resend" && isRepeat,
      tell: (line) => [{ ...line, error: undefined }],
    },
    {
      promise: 63,
      name: "unused, for a nonce that was used",
      fits: answerTo("tessera_nonceFate", ({ result }) => result.status === "used"),
      tell: saying(({ finalized }) => ({ status: "unused", finalized })),
    },
    {
      promise: 390,
      name: "a receipt with another fee",
      fits: answerTo(
        "tessera_receiptByNonce",
        ({ result }) => result.receipt?.events[0].name === "Transfer",
      ),
      tell: saying((result) => ({ ...result, receipt: { ...result.receipt, fee: "1" } })),
    },
    {
      promise: 392,
      name: "pruned, for events that must be kept",
      fits: answerTo("tessera_events"),
      tell: (line) => [{ ...line, result: undefined, error: { code: Code.Pruned } }],
    },
    {
      promise: 393,
      name: "a page that lacks its first event",
      fits: answerTo(
        "tessera_events",
        ({ result }) => result.events[0]?.name === "Transfer" && result.next.endsWith("-0"),
      ),
      tell: saying((result) => ({ ...result, events: result.events.slice(1) })),
    },
    {
      promise: 72,
      name: "catching up, to a library that connects",
      fits: answerTo("state_getRuntimeVersion"),
      tell: (line) => [{ ...line, result: undefined, error: { code: Code.CatchingUp } }],
    },
  ];
}
