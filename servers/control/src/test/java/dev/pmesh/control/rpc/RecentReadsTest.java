package dev.pmesh.control.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RecentReadsTest {
  private static final int READ_MILLIS = 100;

  private long millis;
  private boolean down;
  private final RecentReads reads = new RecentReads(this::roots, () -> millis * 1_000_000);

  @Test
  void anAnswerIsAsOldAsTheStartOfItsRead() throws IOException {
    assertThat(get("a", 250)).isEqualTo("a at 0");
    millis = 250;
    assertThat(get("a", 250)).isEqualTo("a at 0");
    millis = 251;
    assertThat(get("a", 250)).isEqualTo("a at 251");
  }

  @Test
  void anotherKeyOrAStricterCallerGetsAReadOfItsOwn() throws IOException {
    assertThat(get("a", 1000)).isEqualTo("a at 0");
    assertThat(get("b", 1000)).isEqualTo("b at 100");
    assertThat(get("a", 0)).isEqualTo("a at 200");
    assertThat(get("a", 10)).isEqualTo("a at 300");
  }

  @Test
  void aFailureIsNotKept() throws IOException {
    down = true;
    assertThatThrownBy(() -> get("a", 250)).isInstanceOf(IOException.class).hasMessage("no leader");
    down = false;
    assertThat(get("a", 250)).isEqualTo("a at 0");
  }

  private String get(String key, int maxAgeMillis) throws IOException {
    var request = RegistryRequest.newBuilder().setKey(key).setGet(Empty.getDefaultInstance());
    return reads.call(request.setMaxAgeMillis(maxAgeMillis).build()).getValue().toStringUtf8();
  }

  private RegistryReply roots(RegistryRequest request) throws IOException {
    assertThat(request.getMaxAgeMillis()).isZero();
    if (down) {
      throw new IOException("no leader");
    }
    String value = request.getKey() + " at " + millis;
    millis += READ_MILLIS;
    return RegistryReply.newBuilder().setValue(ByteString.copyFromUtf8(value)).build();
  }
}
