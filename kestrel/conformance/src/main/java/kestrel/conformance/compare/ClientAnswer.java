package kestrel.conformance.compare;

import tools.jackson.databind.JsonNode;

/** An answer, and who gave it. */
public record ClientAnswer(String source, JsonNode answer) {}
