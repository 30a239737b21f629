package kestrel.conformance.compare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import kestrel.conformance.Json;
import org.junit.jupiter.api.Test;

class SpecVectorTest {
  @Test
  void anAnswerMayHaveMoreFields() {
    assertThat(fault("{'a': [{'b': 1}]}", "{'a': [{'b': 1, 'c': 2}], 'd': 3}")).isEmpty();
  }

  @Test
  void aFaultNamesTheFirstPlaceThatDiffers() {
    assertThat(fault("{'a': [{'b': 1}, {'b': 2}]}", "{'a': [{'b': 1}, {'b': 3}]}"))
        .contains("v: answer.a[1].b should be 2, but is 3");
  }

  @Test
  void aMissingFieldAnotherLengthOrAnotherTypeIsAFault() {
    assertThat(fault("{'a': null}", "{}")).isPresent();
    assertThat(fault("{'a': []}", "{'a': [1]}")).isPresent();
    assertThat(fault("{'a': {}}", "{'a': 1}")).isPresent();
  }

  @Test
  void anyErrorWillDoButOnlyWhereOneIsExpected() {
    assertThat(fault("{'error': true}", "{'error': 'no'}")).isEmpty();
    assertThat(fault("{'error': true}", "{}")).isPresent();
    assertThat(fault("{}", "{'error': 'no'}")).isPresent();
  }

  private static Optional<String> fault(String expected, String answer) {
    String line = "{'name': 'v', 'request': {}, 'expect': " + expected + "}";
    return SpecVector.parse(line.replace('\'', '"')).faultIn(Json.parse(answer.replace('\'', '"')));
  }
}
