// Draws status.json once a second. Everything is set as text, so nothing from the network is markup.

const WIDTH = 480;
const SVG_TAGS = new Set(["svg", "g", "rect", "circle", "path", "text"]);

// Any other is shown by its name and its advice.
const CONDITIONS = {
  healthy: (now) => ["Healthy.", `${now.advice} ${turnout(now)}`],
  no_margin: (now) => ["No margin.", `${now.advice} ${turnout(now)}`],
  not_voting: (now) => ["Not voting.", `${now.advice} ${turnout(now)}`],
  waiting_for_launch: (now) => ["Waiting for the launch.", countdown(now.launch)],
  disk_low: (now) => ["Disk almost full.", now.advice],
  expired: (now) => ["Needs a checkpoint.", now.advice],
  seeking_checkpoint: (now) => ["Seeking the checkpoint.", now.advice],
  catching_up: (now) => [
    "Catching up.",
    `At block ${now.finality.head.number}; the best peer claims ${now.bestPeerNumber}. It will answer clients once a block from after its start is final.`,
  ],
  stalled: (now) => [
    "Finality is stalled.",
    `No block has been finalized for ${now.slot - now.finality.finalized.slot} slots. The votes below show who is missing.`,
  ],
  conflict: (now) => [
    "Conflicting finality.",
    `A quorum has finalized a block that is not on this node's chain. The proof is in ${now.conflict}.`,
  ],
  alarm: () => [
    "Alarm.",
    "Over a third of the validators vote for a block that this node rejects. One client has a bug.",
  ],
  dispute: ({ pair, advice }) => ["The pair disagrees.", `${pair.dispute}. ${advice}`],
  one_client: ({ pair }) => [
    "Running on one client.",
    pair.sameClient
      ? "Both nodes of the pair run Kestrel, so neither would notice the other's bug."
      : `${pair.partnerPresent ? "This node" : "Its partner"} is absent, so the other node signs unchecked.`,
  ],
  contested: () => [
    "Key in use elsewhere.",
    "Another process signs with one of this node's keys. Find it, and stop one of the two.",
  ],
  wrong_clock: () => [
    "Wrong clock.",
    "This node's clock differs from most of its peers'. Check the machine's time service.",
  ],
  local_fault: () => [
    "Local fault.",
    "A client's read met a failure of this node's disk or memory. See the log, then run kestrel db verify.",
  ],
  no_signer: (now) => ["No signer.", `It cannot be reached: ${now.pair.trouble}`],
  not_signing: () => [
    "Not signing.",
    "A write to the signing log failed, or a disk hangs. Repair the disk. After a failed write, restart the node.",
  ],
  diverged: ({ divergence }) => [
    "Diverged.",
    divergence ? describeDivergence(divergence) : "Writing the report.",
  ],
};

const titleOf = (name) => `${name[0].toUpperCase()}${name.slice(1).replaceAll("_", " ")}.`;

function describeDivergence({ number, rule, headerRoot, computedRoot, report }) {
  const computed = computedRoot ? `; this node computed ${brief(computedRoot)}` : "";
  const next = report ? ` Run: kestrel explain ${report}` : "";
  return `A quorum finalized block ${number} with root ${brief(headerRoot)}${computed} (rule ${rule}). It imports and signs nothing more.${next}`;
}

function make(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

const fill = (id, ...children) => document.getElementById(id).replaceChildren(...children);
const brief = (hex) => hex.slice(0, 10);
let keyNames = {};
const nameOf = (key) => keyNames[key] ?? brief(key);
const namesOf = (keys) => keys.map((key) => brief(key) + (keyNames[key] ? ` (${keyNames[key]})` : "")).join(" ");
const faint = (text) => make("p", { class: "faint" }, text);
const chart = (height, ...shapes) => make("svg", { viewBox: `0 0 ${WIDTH} ${height}` }, ...shapes);
const duration = (millis) => (millis < 1000 ? `${millis} ms` : `${(millis / 1000).toFixed(2)} s`);

function table(headings, rows) {
  const row = (tag, cells) => make("tr", {}, ...cells.map((cell) => make(tag, {}, cell)));
  return make("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)));
}

function turnout({ participation: { voted, spare, own, missedVotes }, safeToStop, finality }) {
  if (voted === 0) return "";
  const needed = safeToStop ? "" : " Finality would stop without this node.";
  return `${voted} of ${finality.members} voted in the last round, ${own} of them here. A quorum can spare ${spare}.${needed} Votes missed here: ${missedVotes}.`;
}

function countdown({ millisLeft }) {
  if (millisLeft === 0) return "Slot 0 has begun, and no block is final yet.";
  const seconds = Math.ceil(millisLeft / 1000);
  const twoDigits = (part) => String(Math.floor(part) % 60).padStart(2, "0");
  return `Slot 0 is in ${Math.floor(seconds / 3600)}:${twoDigits(seconds / 60)}:${twoDigits(seconds)}.`;
}

function founders({ heard, unheard, threshold }) {
  return [
    make("p", {}, `${heard.length} of ${heard.length + unheard.length} heard, of ${threshold} needed`),
    faint(`Heard: ${namesOf(heard) || "none"}`),
    faint(`Not heard: ${namesOf(unheard) || "none"}`),
  ];
}

function showCondition(name, [title, detail]) {
  document.getElementById("condition").className = name;
  fill("condition", make("p", {}, make("strong", {}, title), " ", detail));
}

function figures({ chain, finality, slot, pooled, freeDiskBytes }) {
  const all = {
    Head: finality.head.number,
    Finalized: finality.finalized.number,
    Slot: slot,
    Validators: finality.members,
    Pooled: pooled,
    "Free disk": `${Math.floor(freeDiskBytes / 2 ** 30).toLocaleString("en")} GiB`,
  };
  if (chain?.scheduledProgram) all["Scheduled program"] = brief(chain.scheduledProgram);
  return Object.entries(all).map(([name, value]) =>
    make("div", {}, make("dt", {}, name), make("dd", {}, value.toLocaleString("en"))),
  );
}

function tally({ kind, targets, missing }, { members, threshold }) {
  const scale = WIDTH / members;
  let x = 0;
  const bars = targets.map((target, place) => {
    const width = target.members * scale;
    x += width;
    return make("rect", {
      x: x - width,
      y: 3,
      width: width - 1,
      height: 12,
      class: place > 0 ? "rival" : "",
    });
  });
  const backing = targets
    .slice(0, 4)
    .map((each) => `${each.members} for #${each.number} ${brief(each.hash)}`);
  const absent = namesOf(missing.slice(0, 5)) + (missing.length > 5 ? " …" : "");
  return make(
    "div",
    {},
    make("p", {}, `${members - missing.length} ${kind}s, of ${threshold} needed`),
    chart(
      18,
      make("rect", { y: 3, width: WIDTH, height: 12, class: "track" }),
      ...bars,
      make("rect", { x: threshold * scale - 2, width: 2, height: 18, class: "threshold" }),
    ),
    faint(backing.join(", ")),
    faint(targets.length > 0 && missing.length > 0 ? `Missing: ${absent}` : ""),
  );
}

function forkTree({ finalized, forks }) {
  const span = Math.max(1, ...forks.map((fork) => fork.tip.number - finalized.number));
  const x = (number) => 8 + ((number - finalized.number) / span) * (WIDTH - 220);
  const y = (row) => 32 + 24 * Math.max(0, row);
  const branches = forks
    .filter((fork) => fork.tip.number > finalized.number)
    .map(({ tip, from, parentFork, status }, row) =>
      make(
        "g",
        { class: status },
        make("path", { d: `M${x(from)} ${y(parentFork)} V${y(row)} H${x(tip.number)}` }),
        make("circle", { cx: x(tip.number), cy: y(row), r: 5 }),
        make(
          "text",
          { x: x(tip.number) + 10, y: y(row) + 4 },
          `#${tip.number} ${brief(tip.hash)} ${status}`,
        ),
      ),
    );
  return [
    chart(
      y(branches.length - 1) + 12,
      ...branches,
      make("circle", { cx: 8, cy: y(0), r: 7, class: "final" }),
      make("text", { x: 0, y: 14 }, `#${finalized.number} ${brief(finalized.hash)} final`),
    ),
    faint(branches.length === 0 ? "The head is final." : ""),
  ];
}

function times(millis) {
  if (millis.length === 0) {
    return [faint("Nothing has been finalized since this node caught up.")];
  }
  const sorted = millis.toSorted((a, b) => a - b);
  const most = Math.max(1, sorted.at(-1));
  const bars = millis.map((value, place) => {
    const height = Math.max(1, (60 * value) / most);
    return make("rect", { x: place * 8, y: 60 - height, width: 6, height });
  });
  const median = duration(sorted[sorted.length >> 1]);
  return [
    chart(60, ...bars),
    faint(`Median ${median}, worst ${duration(most)}, over the last ${millis.length} blocks`),
  ];
}

function duties(now) {
  if (now.duties.length === 0) {
    return [faint("This node holds no validator key.")];
  }
  const state = (duty) => {
    if (duty.member) return duty.voting ? "voting" : "silent";
    return duty.lostSeat ? "lost its seat" : "not elected";
  };
  const next = ({ nextSlot }) =>
    nextSlot === null
      ? "not soon"
      : `in ${Math.round(((nextSlot - now.slot) * now.slotMillis + (now.launch?.millisLeft ?? 0)) / 1000)} s`;
  const tokens = (amount) => `${amount.toLocaleString("en", { maximumSignificantDigits: 7 })} ${now.chain?.token ?? ""}`;
  // Among a hundred keys, those that need looking at come first.
  const urgency = (duty) => ["lost its seat", "silent", "voting", "not elected"].indexOf(state(duty));
  const sorted = now.duties.toSorted((a, b) => urgency(a) - urgency(b) || nameOf(a.key).localeCompare(nameOf(b.key)));
  const rows = sorted.map((duty) => [
    brief(duty.key),
    keyNames[duty.key] ?? "",
    state(duty),
    duty.trusted ? "trusted" : "untrusted",
    duty.stake ? tokens(duty.stake.bonded) : "none",
    tokens(duty.rewards),
    `${duty.authoredBlocks} of ${duty.authoredBlocks + duty.missedBlocks}`,
    duty.missedVotes,
    next(duty),
  ]);
  return [
    table(["Key", "Name", "State", "Log", "Stake", "Rewards", "Blocks", "Missed votes", "Next"], rows),
    faint(`Missed since the start: ${now.missedBlocks} blocks, ${now.participation.missedVotes} votes`),
  ];
}

let lastCalls;

function clients({ connections, calls }) {
  const before = lastCalls;
  lastCalls = { calls, millis: performance.now() };
  const rate = before && calls >= before.calls ? Math.round((1000 * (calls - before.calls)) / (lastCalls.millis - before.millis)) : "";
  return table(["Connections", "Calls a second", "Calls in all"], [[connections, rate, calls.toLocaleString("en")]]);
}

function peers({ peers: { identity, sharedIdentity, connected, unreached }, peersByClient, memberPeers }) {
  const counts = Object.entries(peersByClient).map((each) => each.join(" "));
  const role = (peer) => [peer.pinned && "pinned", peer.member && "validator"].filter(Boolean).join(", ");
  const present = connected.map((peer) => [
    brief(peer.identity),
    `${peer.dialled ? "to" : "from"} ${peer.address}`,
    peer.client,
    role(peer),
    peer.head,
    peer.finalized,
  ]);
  const absent = unreached.map(({ peer, kind, why }) => [peer, kind, why]);
  return [
    make("p", {}, `${counts.join(", ") || "None"}. Validators among them: ${memberPeers}`),
    present.length > 0 ? table(["Identity", "Connected", "Client", "Role", "Head", "Finalized"], present) : "",
    absent.length > 0 ? table(["Not connected", "Kind", "Why"], absent) : "",
    faint(`This node is ${identity}.${sharedIdentity ? " Another node has the same identity." : ""}`),
  ];
}

function show(now) {
  const { finality, recent } = now;
  keyNames = now.keyNames;
  document.title = `${now.name}: #${finality.finalized.number}, ${now.condition}`;
  showCondition(now.condition, CONDITIONS[now.condition]?.(now) ?? [titleOf(now.condition), now.advice]);
  fill("name", `${now.name}, version ${now.version}, on ${now.chain?.name ?? ""} (${brief(now.genesis)})`);
  fill("figures", ...figures(now));
  const asleep = finality.tallies.every((each) => each.targets.length === 0);
  if (now.launch) {
    fill("round", `Validators. ${countdown(now.launch)}`);
    fill("votes", ...founders(now.launch));
  } else {
    fill("round", `Votes in round ${finality.round}${asleep ? ", which waits for a block" : ""}`);
    fill("votes", ...finality.tallies.map((each) => tally(each, finality)));
  }
  fill("forks", ...forkTree(finality));
  fill("finality-times", ...times(recent.map((block) => block.finalityMillis)));
  fill("import-times", ...times(recent.flatMap((block) => block.importMillis ?? [])));
  fill("duties", ...duties(now));
  fill("clients", clients(now.rpc));
  fill("peers", ...peers(now));
}

async function refresh() {
  try {
    const answer = await fetch("status.json", { signal: AbortSignal.timeout(5000) });
    show(await answer.json());
  } catch (error) {
    showCondition("unreachable", [
      "No answer from the node.",
      `The figures below are old. (${error.message})`,
    ]);
  }
  setTimeout(refresh, 1000);
}

refresh();
