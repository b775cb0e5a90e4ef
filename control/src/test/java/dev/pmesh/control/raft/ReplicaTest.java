package dev.pmesh.control.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.link.Channels;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.RaftGroupName;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaTest {
  private static final Duration LONG = Duration.ofSeconds(90);

  @TempDir Path dir;

  @Test
  void aPlaceInALaterGroupsLogSaysNothingAboutThisOne() throws IOException {
    var credentials =
        Authority.open(dir.resolve("ca"))
            .issue(new Identity(Role.CONTROL, "c0"), dir.resolve("c0"));
    try (Channels channels = new Channels(credentials);
        Replica overslept = found(1, channels);
        Replica later = found(2, channels)) {
      overslept.awaitApplied(overslept.submit(Ledger.command().build()), LONG);
      Outcome read = later.submit(Ledger.command().build());

      later.awaitApplied(read, LONG);
      assertThatThrownBy(() -> overslept.awaitApplied(read, LONG))
          .hasMessageContaining("started anew");
    }
  }

  private Replica found(long epoch, Channels channels) throws IOException {
    Seat seat =
        Seat.newBuilder().setName("c0").setAddress("127.0.0.1:1").setIncarnation(epoch).build();
    RaftGroupName group = RaftGroupName.newBuilder().setEpoch(epoch).setId(epoch).build();
    Founding founding =
        Founding.newBuilder()
            .setGroup(group)
            .addSeats(seat)
            .setLossy(true)
            .setTermMillis(5_000)
            .build();
    RootState seed = Seeds.of(RootState.getDefaultInstance(), founding);
    var replica = new Replica(seat, group, seed, dir.resolve("store" + epoch), channels, () -> {});
    await().atMost(LONG).until(replica::isLeader);
    return replica;
  }
}
