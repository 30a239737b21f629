package lab.bench;

/** One run of the measured node, from its start until it is killed, and the lab's ways to it. */
record Stage(
    Committee committee,
    Library library,
    LabPeer peer,
    MeasuredNode node,
    Courier courier,
    Footprint.Watch memory)
    implements AutoCloseable {
  @Override
  public void close() {
    memory.close();
    node.close();
    peer.close();
  }
}
