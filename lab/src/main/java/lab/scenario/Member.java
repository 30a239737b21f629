package lab.scenario;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import lab.network.Client;

/**
 * One node of a plan.
 *
 * @param index its place among all nodes
 * @param place the host number that the scenario gave it; with fewer hosts than that, {@code host}
 *     is the remainder
 * @param secrets the seeds of its validator keys
 * @param signer the name of the signer that holds those for it and its partner, or empty
 */
public record Member(
    int index,
    String name,
    Group group,
    Client client,
    int place,
    int host,
    String region,
    List<byte[]> secrets,
    String signer) {

  public boolean isPaired() {
    return !signer.isEmpty();
  }

  public boolean isHidden() {
    return !group.behind().isEmpty();
  }

  boolean isBehind(Member sentry) {
    return group.behind().equals(sentry.group.name());
  }

  public List<SigningKey> signers() {
    return secrets.stream().map(SigningKey::fromSeed).toList();
  }

  public List<Key> keys() {
    return signers().stream().map(SigningKey::key).toList();
  }
}
