import { once } from "node:events";
import { createServer } from "node:net";

/** Below the ports that the system hands out, which it may give away while a node is starting. */
const FIRST_PORT = 20_000;
const BLOCKS = 100;
const BLOCK_PORTS = 50;

/**
 * The first of 49 ports for this process alone. It listens on the port below them until it exits,
 * so that other tests take another block.
 */
export async function claimPorts(): Promise<number> {
  for (let tried = 0; tried < BLOCKS; tried++) {
    const port = FIRST_PORT + BLOCK_PORTS * ((process.pid + tried) % BLOCKS);
    try {
      await once(createServer().listen(port, "127.0.0.1").unref(), "listening");
      return port + 1;
    } catch {
      // Another test has this block.
    }
  }
  throw new Error(`every block of ports from ${FIRST_PORT} is taken`);
}
