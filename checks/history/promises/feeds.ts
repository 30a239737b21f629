// Promise 24: subscriptions have no gaps, repeats or empty changes (spec R2). What a storage notice
// says is held to the model with every other answer.

import { label } from "../chain.js";
import { distinctBy } from "../collections.js";
import type { Check, Findings } from "../findings.js";
import type { History } from "../history.js";
import type { Hex } from "../scale.js";
import { bySubscription, subscriptions } from "../subscriptions.js";

export const feeds: Check = {
  name: "feeds",
  unit: "notices that followed another",
  run(history, findings) {
    const { finalized, notice } = history.lines;
    function expectEach<Line extends { node: string; t: number }>(
      streams: Line[][],
      follows: (line: Line, last: Line) => boolean,
      complaint: string,
    ): void {
      for (const stream of streams) {
        for (const [index, line] of stream.slice(1).entries()) {
          findings.expect(
            follows(line, stream[index]),
            () => `${line.node} at ${line.t} sent ${complaint}`,
          );
        }
      }
    }
    const once = <Line extends { t: number; hash: Hex }>(lines: Line[]) =>
      distinctBy(lines, ({ t, hash }) => `${t} ${hash}`);

    expectEach(
      bySubscription(history.honest(finalized)).map((all) =>
        once(all).sort((a, b) => a.t - b.t || a.number - b.number),
      ),
      (line, last) => line.number === last.number + 1,
      "a finalized header out of order",
    );
    expectEach(
      bySubscription(history.heads.filter(({ sent }) => sent !== undefined)).map(once),
      (line, last) => line.hash !== last.hash,
      "the same head again",
    );
    const notices = history.honest(notice);
    expectEach(
      subscriptions(notices, "justification"),
      (line, last) => line.number > last.number,
      "a justification out of order",
    );
    expectEach(
      subscriptions(notices, "version"),
      (line, last) => line.spec_version !== last.spec_version,
      "the same version again",
    );
    expectRealChanges(history, findings);
    expectCurrentVersions(history, findings);
  },
};

function expectRealChanges(history: History, findings: Findings): void {
  for (const notices of subscriptions(history.honest(history.lines.notice), "storage")) {
    const told = new Map<Hex, Hex | null>();
    for (const { node, t, changes } of notices) {
      for (const [key, value] of changes) {
        if (told.has(key)) {
          findings.expect(told.get(key) !== value, () => `${node} at ${t} sent ${key} unchanged`);
        }
        told.set(key, value);
      }
    }
  }
}

/** A subscription's last version is that of some head that its node had near the end. */
function expectCurrentVersions(history: History, findings: Findings): void {
  const { timeline, manifest } = history;
  const settled = timeline.end - manifest.deadlines.finality_millis;
  const lasts = subscriptions(history.honest(history.lines.notice), "version").map((all) =>
    all.at(-1)!,
  );
  for (const { node, sent, spec_version } of distinctBy(lasts.reverse(), ({ node }) => node)) {
    if (!timeline.isUndisturbed(node, sent, timeline.end)) continue;
    const heads = history.heads.filter((head) => head.node === node);
    const recent = heads.slice(
      Math.max(
        0,
        heads.findLastIndex(({ t }) => t < settled),
      ),
    );
    const versions = recent.map(({ hash }) => history.verdictAt(hash)?.version ?? spec_version);
    if (versions.length > 0 && !versions.includes(spec_version)) {
      findings.violation(
        `${node} last sent version ${spec_version}, which is not that of ${label(recent.at(-1)!)}`,
      );
    }
  }
}
