package kestrel.execution;

import java.util.List;

/** A verdict, and the calls that led to it. */
public record Report(Verdict verdict, List<CallTrace> calls) {}
