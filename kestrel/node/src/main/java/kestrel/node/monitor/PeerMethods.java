package kestrel.node.monitor;

import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.node.loop.EventLoop;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.PinnedPeer;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;

/**
 * Lists, adds and drops peers. These would give a hidden validator away, so only the operator has
 * them.
 */
record PeerMethods(EventLoop loop, boolean isPinnedOnly) {
  void addTo(Methods methods) {
    methods.add("tessera_peers", _ -> loop.ask(PeerReport::whole));
    methods.add("tessera_addPeer", arguments -> post(adding(arguments.parsed(0, text -> text))));
    methods.add(
        "tessera_dropPeer",
        arguments -> post(new Event.PeerDropped(arguments.parsed(0, Key::fromHex))));
  }

  private Event adding(String peer) {
    if (PinnedPeer.parse(peer) instanceof PinnedPeer pinned) {
      return new Event.PeerPinned(pinned);
    }
    if (isPinnedOnly) {
      throw RpcError.invalidParams("with network.pinned_only, a peer is " + PinnedPeer.FORMS);
    }
    if (Address.parse(peer) instanceof Address address && address.isDiallable()) {
      return new Event.AddressAdded(address);
    }
    throw RpcError.invalidParams("a peer is host:port, " + PinnedPeer.FORMS);
  }

  private boolean post(Event order) {
    loop.post(order);
    return true;
  }
}
