package kestrel.engine;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import kestrel.engine.consensus.Consensus;
import kestrel.engine.consensus.ConsensusView;
import org.junit.jupiter.api.Test;

class PurityTest extends PureCode {
  PurityTest() {
    super("kestrel.engine");
  }

  @Test
  void syncSeesConsensusOnlyThroughItsViewAndItsInputs() {
    noClasses()
        .that()
        .resideInAPackage("kestrel.engine.sync")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Consensus.class, ConsensusView.class)
        .check(classes);
  }
}
