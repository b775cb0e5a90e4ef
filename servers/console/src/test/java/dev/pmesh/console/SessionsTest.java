package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SessionsTest {
  private static final Identity AUDITOR = new Identity(Role.AUDITOR, "auditor");

  private final AtomicLong nanos = new AtomicLong();
  private final Sessions sessions = new Sessions(nanos::get);

  @Test
  void aTicketIsNoSessionAndWorksOnceAndNotForLong() {
    String ticket = sessions.ticket(AUDITOR, Instant.MAX);
    String late = sessions.ticket(AUDITOR, Instant.MAX);
    assertThat(sessions.holder(ticket)).isEmpty();
    assertThat(sessions.holder(sessions.redeem(ticket))).contains(AUDITOR);
    assertThatThrownBy(() -> sessions.redeem(ticket)).hasMessageContaining("used already");

    nanos.addAndGet(LoginLinks.LIFE.toNanos());
    assertThatThrownBy(() -> sessions.redeem(late)).hasMessageContaining("expired");
  }

  @Test
  void useDoesNotProlongASession() {
    String token = sessions.redeem(sessions.ticket(AUDITOR, Instant.MAX));
    nanos.addAndGet(Sessions.LIFE.toNanos() - 1);
    assertThat(sessions.holder(token)).contains(AUDITOR);
    nanos.incrementAndGet();
    assertThat(sessions.holder(token)).isEmpty();
  }

  @Test
  void aPassEndsWithItsCertificate() {
    String ticket = sessions.ticket(AUDITOR, Instant.now().minusSeconds(1));
    assertThatThrownBy(() -> sessions.redeem(ticket)).hasMessageContaining("expired");
  }
}
