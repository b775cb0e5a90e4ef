package dev.pmesh.control.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Expiring;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiriesTest extends Ticker {
  private long nanos;

  @Override
  public long read() {
    return nanos;
  }

  @Test
  void anExpiryIsListedOnlyWhileItsHolderGoesOnTellingOfIt(@TempDir Path dir) {
    var own = Authority.open(dir.resolve("ca")).issue(new Identity(Role.CONTROL, "c0"), dir);
    Expiries expiries = new Expiries(own, this);
    expiries.hear(new Identity(Role.SERVICE, "renewed"), 1);
    expiries.hear(new Identity(Role.SERVICE, "soon"), Long.MAX_VALUE);
    assertThat(expiries.list()).extracting(Expiring::getName).containsExactly("renewed", "soon");

    nanos += Duration.ofSeconds(11).toNanos();
    expiries.hear(new Identity(Role.SERVICE, "still"), 2);
    assertThat(expiries.list()).extracting(Expiring::getName).containsExactly("still", "soon");
  }
}
