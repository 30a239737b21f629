package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientPlacesTest {
  @ParameterizedTest
  @ValueSource(longs = {700, 1024, 4096, 10_240})
  void clientsGetUnderHalfOfTheFilesThatAreFree(long limit) {
    ClientPlaces places = ClientPlaces.within(limit, 150, 8192);

    assertThat(places.forPublic() + places.forOperator()).isLessThan((int) (limit - 150) / 2);
    assertThat(places.forOperator()).isBetween(1, places.forPublic());
  }

  @Test
  void aHighLimitChangesNothing() {
    assertThat(ClientPlaces.within(524_288, 150, 8192)).isEqualTo(new ClientPlaces(8192, 8192));
  }

  @Test
  void aNodeWithNoRoomRefusesToStartAndNamesTheLimit() {
    assertThatThrownBy(() -> ClientPlaces.within(512, 150, 512)).hasMessageContaining("512 files");
  }
}
