package lab.load;

import lab.network.NodePlan;
import lab.network.RpcClient;

/** A node, and a connection to it. */
public record Endpoint(String name, RpcClient rpc) {
  public static Endpoint of(NodePlan node) {
    return new Endpoint(node.name(), new RpcClient(node.rpcUri()));
  }
}
