package lab.bench;

import picocli.CommandLine.Command;

/** The benchmarks' place on the command line. */
@Command(
    name = "bench",
    description = "Measures one node.",
    subcommands = {
      CompileBench.class,
      ImportBench.class,
      JoinBench.class,
      MemberBench.class,
      RateBench.class,
      RpcBench.class
    })
public final class BenchCommand {}
