package lab.bench;

import java.io.IOException;
import tools.jackson.databind.node.ObjectNode;

/** What a node had used in all, by the time that it had imported so many blocks. */
record Usage(long blocks, long nanos, long cpuMillis, long writtenBytes) {
  static Usage of(Proc node, long blocks) throws IOException {
    return new Usage(blocks, System.nanoTime(), node.cpuMillis(), node.diskBytesWritten());
  }

  Usage since(Usage start) {
    return new Usage(
        blocks - start.blocks,
        nanos - start.nanos,
        cpuMillis - start.cpuMillis,
        writtenBytes - start.writtenBytes);
  }

  double blocksPerSecond() {
    return 1e9 * blocks / nanos;
  }

  void reportPerTransaction(ObjectNode report, String name, int blockSize) {
    long transactions = blocks * blockSize;
    if (transactions > 0) {
      report.put(name + "_cpu_us_per_tx", 1000.0 * cpuMillis / transactions);
      report.put(name + "_disk_bytes_written_per_tx", writtenBytes / transactions);
    }
  }
}
