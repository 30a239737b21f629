/** Loaded into a node before it starts. Each SIGUSR2 moves its timer on by SKIP_MILLIS. */

const now = performance.now.bind(performance);
let skippedMillis = 0;

performance.now = () => now() + skippedMillis;
process.on("SIGUSR2", () => (skippedMillis += Number(process.env.SKIP_MILLIS)));
