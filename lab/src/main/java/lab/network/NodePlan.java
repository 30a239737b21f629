package lab.network;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.crypto.Hex;
import kestrel.protocol.OperatorError;
import kestrel.protocol.wire.Address;
import lab.Folders;
import lab.hooks.HookedKestrel;
import lab.hooks.KestrelMutants;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that sets one node apart.
 *
 * @param seeds its validator keys; none for a full node
 * @param settings further lines for its configuration, by dotted name
 */
public record NodePlan(
    String name,
    Client client,
    Address listen,
    Address rpc,
    Address http,
    List<byte[]> seeds,
    List<Address> bootNodes,
    Map<String, Object> settings) {

  /** R4: the operator's listener of the running node that has this data folder. */
  public URI operatorUri(Path data) {
    try {
      return URI.create("ws://" + Files.readString(data.resolve("operator-address")).strip());
    } catch (NoSuchFileException _) {
      // A node of an earlier release has only the one listener.
      return rpcUri();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public URI rpcUri() {
    return URI.create("ws://" + rpc);
  }

  /** The same node, with these settings in place of its keys. */
  public NodePlan withSigner(Map<String, Object> signer) {
    Map<String, Object> all = new TreeMap<>(settings);
    all.putAll(signer);
    return new NodePlan(name, client, listen, rpc, http, List.of(), bootNodes, all);
  }

  /** Writes {@code node.toml} and the seeds. The mirror is beside the data folder, not in it. */
  public void writeTo(Path folder, Path genesis) throws IOException {
    Map<String, Object> all = new TreeMap<>();
    all.put("name", name);
    all.put("genesis", genesis.toAbsolutePath().toString());
    all.put("data", "data");
    all.put("network.listen", listen.toString());
    all.put("network.boot_nodes", bootNodes.stream().map(Address::toString).toList());
    all.put("rpc.listen", rpc.toString());
    all.put("http.listen", http.toString());
    Files.createDirectories(folder);
    if (!seeds.isEmpty()) {
      writeSeeds(folder, seeds, all);
    }
    all.putAll(settings);
    if (client == Client.KESTREL) {
      writeHooks(folder, all);
    }
    writeToml(folder, all);
  }

  static void writeSeeds(Path folder, List<byte[]> seeds, Map<String, Object> all)
      throws IOException {
    all.put("validator.seed_file", "seeds.txt");
    all.put("validator.mirror", "mirror");
    Path file = Files.write(folder.resolve("seeds.txt"), seeds.stream().map(Hex::encode).toList());
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
  }

  static void writeToml(Path folder, Map<String, Object> all) throws IOException {
    // Strings, numbers, flags and lists of them are written the same way in JSON and TOML.
    String toml =
        all.entrySet().stream()
            .map(each ->
                each.getKey()
                    + " = "
                    + JsonMapper.shared().writeValueAsString(each.getValue())
                    + "\n")
            .collect(joining());
    Files.writeString(folder.resolve("node.toml"), toml);
  }

  /** Takes the {@code test.} settings out, since Kestrel itself has none. */
  private void writeHooks(Path folder, Map<String, Object> all) throws IOException {
    all.remove("test.plant", "");
    Map<String, Object> hooks = new TreeMap<>();
    for (String hook : HookedKestrel.SETTINGS) {
      if (all.remove("test." + hook) instanceof Object value) {
        hooks.put(hook, value);
      }
    }
    Path classes = folder.resolve(KestrelMutants.FOLDER);
    Folders.delete(classes);
    if (hooks.get("plant") instanceof String plant && plant.startsWith(KestrelMutants.PREFIX)) {
      KestrelMutants.write(plant.substring(KestrelMutants.PREFIX.length()), classes);
    }
    Path file = folder.resolve(HookedKestrel.FILE);
    if (hooks.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      JsonMapper.shared().writeValue(file, hooks);
    }
  }

  public void requireFreePorts() {
    for (Address address :
        client == Client.KESTREL ? List.of(listen, rpc, http) : List.of(listen, rpc)) {
      try (ServerSocket probe = new ServerSocket()) {
        probe.setReuseAddress(true);
        probe.bind(new InetSocketAddress(address.host(), address.port()));
      } catch (IOException e) {
        throw new OperatorError(
            "%s needs %s, which is taken. Stop what uses it, or choose other ports."
                .formatted(name, address),
            e);
      }
    }
  }
}
