package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.pmesh.control.NodeConfig;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RootState;
import org.junit.jupiter.api.Test;

class SeedsTest {
  @Test
  void restoredRootsWaitOutAnyTermThatWasSetSinceTheirBackup() {
    RootState backup =
        RootState.newBuilder()
            .setPolicy(ByteString.copyFromUtf8("a policy"))
            .setLongestTermMillis(5_000)
            .build();
    Founding.Builder founding = Founding.newBuilder().setTermMillis(5_000);
    assertThat(Seeds.of(backup, founding.build(), NodeConfig.MAX_TERM).getLongestTermMillis())
        .isEqualTo(5_000);

    long waited =
        Seeds.of(backup, founding.setLossy(true).build(), NodeConfig.MAX_TERM)
            .getLongestTermMillis();
    assertThat(waited).isEqualTo(60_000);
  }
}
