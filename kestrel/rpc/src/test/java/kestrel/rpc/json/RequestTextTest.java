package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

class RequestTextTest {
  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void noOtherEncodingParses(String encoding) {
    byte[] text = "{\"method\":\"a\"}".getBytes(Charset.forName(encoding));

    assertThatThrownBy(() -> RequestText.parse(text)).isInstanceOf(JacksonException.class);
  }

  @Test
  void norDoesTheOverlongFormOfALetter() {
    byte[] text = "{\"method\":\"\u00c1\u00a1\"}".getBytes(ISO_8859_1);

    assertThatThrownBy(() -> RequestText.parse(text)).isInstanceOf(JacksonException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\uFEFF"})
  void anyLetterParsesWithOrWithoutAByteOrderMark(String mark) {
    byte[] text = (mark + "{\"id\":\"é€😀\"}").getBytes(UTF_8);

    assertThat(RequestText.parse(text).path("id").stringValue()).isEqualTo("é€😀");
  }
}
