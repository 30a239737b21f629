package kestrel.execution;

import java.util.List;
import kestrel.execution.host.CallTrace;

/** A verdict, and the calls that led to it. */
public record ExecutionTrace(Verdict verdict, List<CallTrace> calls) {}
