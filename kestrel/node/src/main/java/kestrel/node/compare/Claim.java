package kestrel.node.compare;

import tools.jackson.databind.JsonNode;

/** An answer, and who gave it. */
public record Claim(String source, JsonNode answer) {}
