/** Preloaded into a node, so that its timer stands still while it is stopped, as in a suspension. */

const LONGEST_STEP_MILLIS = 300;
const read = performance.now.bind(performance);
let [last, lost] = [read(), 0];

performance.now = () => {
  const now = read();
  if (now - last > LONGEST_STEP_MILLIS) lost += now - last;
  last = now;
  return now - lost;
};
