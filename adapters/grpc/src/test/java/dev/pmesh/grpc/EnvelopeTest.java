package dev.pmesh.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.Mutations;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Metadata;
import io.grpc.stub.ClientCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnvelopeTest extends MeshFixture {
  private final Link guarded = profiles.boundary().link("ads");
  private final Link plain = profiles.boundary().plainLink("banner");

  private static Incoming read(byte[] bytes) {
    return Incoming.MARSHALLER.parse(new ByteArrayInputStream(bytes));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8_180, 8_200, 16_375, 100_000, 3_000_000})
  void aMessageOfAnySizeComesBackUnchanged(int size) throws IOException {
    StringBuilder text = new StringBuilder();
    new SplittableRandom(size).ints(size, 'a', 'z').forEach(text::appendCodePoint);
    Channel channel = rig.connect(ads, profiles, Rig.answering(request -> request));
    try (Scope scope = ads.enter("entry")) {
      for (CallOptions options :
          List.of(CallOptions.DEFAULT, CallOptions.DEFAULT.withCompression("gzip"))) {
        assertThat(ClientCalls.blockingUnaryCall(channel, Rig.UNARY, options, text.toString()))
            .isEqualTo(text.toString());
      }
    }
  }

  /** Two releases must agree on this during a rolling deploy. */
  @Test
  void theFirstFormatStaysReadable() throws IOException {
    String sample = "010003100100666169746874df9e29";
    assertThat(HexFormat.of().formatHex(Rig.envelope(religion, "faith".getBytes(UTF_8))))
        .isEqualTo(sample);
    assertThat(read(HexFormat.of().parseHex(sample)).get()).isEqualTo(religion);
  }

  @Test
  void noChangeToAnEnvelopeGivesALabelAndNoByteIsLost() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200_000; round++) {
      byte[] payload = new byte[random.nextInt(40)];
      random.nextBytes(payload);
      byte[] whole = Rig.envelope(religion, payload);
      Incoming intact = read(whole);
      assertThat(intact.get()).isEqualTo(religion);
      assertThat(intact.message(guarded).readAllBytes()).isEqualTo(payload);
      byte[] changed = Mutations.mutate(whole, random);
      Incoming envelope = Mutations.capped(() -> read(changed));
      assertThat(envelope.message(plain).readAllBytes()).isEqualTo(changed);
      assertThat(Mutations.labelOrNull(envelope)).isNull();
    }
  }

  @Test
  void noChangeToAHeaderGivesALabel() {
    Metadata sent = new Metadata();
    LabelHeader.REQUEST.put(sent, religion, ads.boundary().link("profiles"), "test/a");
    byte[] seal = sent.get(LabelHeader.KEY);
    assertThat(take(seal, LabelHeader.REQUEST, "test/a")).isEqualTo(religion);
    assertThat(take(seal, LabelHeader.REQUEST, "test/b")).isNull();
    assertThat(take(seal, LabelHeader.TRAILERS, "test/a")).isNull();
    SplittableRandom random = new SplittableRandom(2);
    for (int round = 0; round < 50_000; round++) {
      assertThat(take(Mutations.mutate(seal, random), LabelHeader.REQUEST, "test/a")).isNull();
    }
  }

  private Label take(byte[] seal, LabelHeader place, String method) {
    Metadata metadata = new Metadata();
    metadata.put(LabelHeader.KEY, seal);
    return Mutations.labelOrNull(() -> place.take(metadata, guarded, method));
  }
}
