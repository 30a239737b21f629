package kestrel.rpc.json;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A request after the server's own checks. Unless they have refused it, its method will be run. */
sealed interface AdmittedCall {
  JsonNode request();

  /**
   * @param subscription has its place already, if the method begins one
   */
  record Passed(
      JsonNode request,
      String name,
      Methods.Method method,
      Arguments arguments,
      @Nullable Subscription subscription)
      implements AdmittedCall {}

  record Refused(JsonNode request, Outgoing answer) implements AdmittedCall {}
}
