import { distinctBy, groupBy } from "./collections.js";
import type { LineTypes } from "./record.js";

type Notice = LineTypes["notice"];

/** The notices of each subscription to one feed, in the order in which they came. */
export function subscriptions<Feed extends Notice["feed"]>(notices: Notice[], feed: Feed) {
  const ofFeed = notices.filter((one): one is Notice & { feed: Feed } => one.feed === feed);
  return bySubscription(ofFeed).map((all) =>
    distinctBy(all, ({ index }) => index).sort((a, b) => a.index - b.index),
  );
}

/** A subscription is known by its node, and the time when it was asked for. */
export function bySubscription<Line extends { node: string; sent?: number }>(lines: Line[]) {
  return [...groupBy(lines, ({ node, sent }) => `${node} ${sent}`).values()];
}
